#nullable enable
using System;
using System.Globalization;
using System.Text.RegularExpressions;

namespace Tern.Json
{
    /// <summary>Java's spellings that .NET does not parse as they are.</summary>
    internal static class Scalars
    {
        private static readonly Regex Duration = new(@"^PT(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?[\d.]+)S)?$");
        private static readonly Regex FinerThanATick = new(@"(?<=\.\d{7})\d+");

        /// <summary>Refuses a number that <c>decimal.Parse</c> would round.</summary>
        public static decimal ParseDecimal(string text)
        {
            decimal value = decimal.Parse(text, NumberStyles.Float, CultureInfo.InvariantCulture);
            return Digits(value.ToString(CultureInfo.InvariantCulture)) == Digits(text)
                ? value
                : throw new FormatException($"a decimal cannot hold {text} exactly");

            static string Digits(string number) => number.Split('E')[0].Replace(".", "", StringComparison.Ordinal).Trim('-', '0');
        }

        public static DateTimeOffset ParseTime(string text) =>
            DateTimeOffset.Parse(FinerThanATick.Replace(text, ""), CultureInfo.InvariantCulture);

        public static TimeSpan ParseDuration(string text)
        {
            Match parts = Duration.Match(text);
            return parts.Success
                ? new TimeSpan((long)(((Part(1) * 3600) + (Part(2) * 60) + Part(3)) * TimeSpan.TicksPerSecond))
                : throw new FormatException($"{text} is no duration");

            decimal Part(int number) =>
                parts.Groups[number].Success ? decimal.Parse(parts.Groups[number].Value, CultureInfo.InvariantCulture) : 0;
        }

        public static string Format(TimeSpan duration) =>
            FormattableString.Invariant($"PT{(decimal)duration.Ticks / TimeSpan.TicksPerSecond}S");

        /// <summary>A node writes a float to within its last digit, so any other number is a later build's double.</summary>
        public static float ParseFloat(string text)
        {
            float value = float.Parse(text, CultureInfo.InvariantCulture);
            string[] parts = text.Split('E', 'e');
            int exponent = parts.Length > 1 ? int.Parse(parts[1], CultureInfo.InvariantCulture) : 0;
            int decimals = parts[0].Split('.') is { Length: 2 } digits ? digits[1].Length : 0;
            return Math.Abs(double.Parse(text, CultureInfo.InvariantCulture) - value) > 0.99 * Math.Pow(10, exponent - decimals)
                ? throw new FormatException($"{text} does not fit a float")
                : value;
        }

        /// <summary>With no more digits than it needs, so that a double 0.1 is sent back as it came.</summary>
        public static string FormatFloat(float value)
        {
            for (int digits = 6; ; digits++)
            {
                string text = value.ToString("G" + digits, CultureInfo.InvariantCulture);
                if (digits == 9 || float.Parse(text, CultureInfo.InvariantCulture) == value)
                {
                    return text;
                }
            }
        }
    }
}
