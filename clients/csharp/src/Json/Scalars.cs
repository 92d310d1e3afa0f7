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
    }
}
