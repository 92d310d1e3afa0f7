#nullable enable
using System;
using System.Collections.Generic;
using System.Globalization;
using System.Numerics;

namespace Tern.Json
{
    /// <summary>The codecs of Java's own types, for the code that <c>tern types</c> writes.</summary>
    public static class Codecs
    {
        /// <summary>For <c>void</c>.</summary>
        public static Codec<NoResult> OfVoid { get; } = new(
            json =>
            {
                json.Skip();
                return default;
            },
            (json, _) => json.WriteRaw("null"));

        /// <summary>For <c>boolean</c>.</summary>
        public static Codec<bool> OfBoolean { get; } = new(json => json.ReadBoolean(), (json, it) => json.WriteRaw(it ? "true" : "false"));

        /// <summary>For <c>byte</c>.</summary>
        public static TextCodec<sbyte> OfByte { get; } = Whole(it => checked((sbyte)it));

        /// <summary>For <c>short</c>.</summary>
        public static TextCodec<short> OfShort { get; } = Whole(it => checked((short)it));

        /// <summary>For <c>int</c>.</summary>
        public static TextCodec<int> OfInt { get; } = Whole(it => checked((int)it));

        /// <summary>For <c>long</c>.</summary>
        public static TextCodec<long> OfLong { get; } = Whole(it => it);

        /// <summary>For <c>float</c>.</summary>
        public static Codec<float> OfFloat { get; } = Real(Scalars.ParseFloat, float.IsFinite, Scalars.FormatFloat);

        /// <summary>For <c>double</c>.</summary>
        public static Codec<double> OfDouble { get; } = Real(it => double.Parse(it, Invariant), double.IsFinite, it => it.ToString("G17", Invariant));

        /// <summary>For <c>char</c>.</summary>
        public static TextCodec<char> OfChar { get; } = new(char.Parse, char.ToString);

        /// <summary>For <c>String</c>, and the times that C# has no type for.</summary>
        public static TextCodec<string> OfString { get; } = new(it => it, it => it);

        /// <summary>For <c>byte[]</c>.</summary>
        public static TextCodec<byte[]> OfBytes { get; } = new(Convert.FromBase64String, Convert.ToBase64String);

        /// <summary>For <c>UUID</c>.</summary>
        public static TextCodec<Guid> OfGuid { get; } = new(Guid.Parse, it => it.ToString());

        /// <summary>For <c>BigInteger</c>.</summary>
        public static TextCodec<BigInteger> OfBigInteger { get; } = new(it => BigInteger.Parse(it, Invariant), it => it.ToString(Invariant));

        /// <summary>For <c>BigDecimal</c>.</summary>
        public static TextCodec<decimal> OfDecimal { get; } = new(Scalars.ParseDecimal, it => it.ToString(Invariant));

        /// <summary>For <c>Instant</c> and <c>OffsetDateTime</c>.</summary>
        public static TextCodec<DateTimeOffset> OfDateTimeOffset { get; } = new(Scalars.ParseTime, it => it.ToString("o", Invariant));

        /// <summary>For <c>Duration</c>.</summary>
        public static TextCodec<TimeSpan> OfTimeSpan { get; } = new(Scalars.ParseDuration, Scalars.Format);

        private static CultureInfo Invariant => CultureInfo.InvariantCulture;

        /// <summary>For an enum. A constant that a later build has added gets a number of its own, and can be sent back.</summary>
        public static TextCodec<T> OfEnum<T>(Func<int, T> toConstant, Func<T, int> toNumber, params string[] names)
        {
            var known = new List<string>(names);
            return new TextCodec<T>(Parse, Format);

            T Parse(string name)
            {
                lock (known)
                {
                    if (!known.Contains(name))
                    {
                        known.Add(name);
                    }
                    return toConstant(known.IndexOf(name));
                }
            }

            string Format(T constant)
            {
                lock (known)
                {
                    return (uint)toNumber(constant) < known.Count
                        ? known[toNumber(constant)]
                        : throw new InvalidCallException($"{constant} is no constant of {typeof(T).Name}");
                }
            }
        }

        /// <summary>For a value type that is optional.</summary>
        public static Codec<T?> OfNullable<T>(Codec<T> value)
            where T : struct => new(json => value.Read(json), (json, it) => value.Write(json, it.GetValueOrDefault()));

        /// <summary>For any other type that is.</summary>
        public static Codec<T?> OfOptional<T>(Codec<T> value)
            where T : class => new(json => value.Read(json), (json, it) => value.Write(json, it!));

        /// <summary>For lists, sets and arrays.</summary>
        public static Codec<List<T>> OfList<T>(Codec<T> element) => new(
            json =>
            {
                var all = new List<T>();
                for (json.BeginArray(); json.NextElement();)
                {
                    all.Add(element.Read(json));
                }
                return all;
            },
            (json, all) =>
            {
                json.BeginArray();
                all.ForEach(it => element.Write(json, it));
                json.EndArray();
            });

        /// <summary>For a map whose keys are strings, whole numbers, times or enums.</summary>
        public static Codec<Dictionary<TKey, TValue>> OfMap<TKey, TValue>(TextCodec<TKey> key, Codec<TValue> value)
            where TKey : notnull => new(
            json =>
            {
                var all = new Dictionary<TKey, TValue>();
                for (json.BeginObject(); json.NextName() is string name;)
                {
                    if (!all.TryAdd(key.Parse(name), value.Read(json)))
                    {
                        throw new FormatException($"C# cannot tell the key {name} from another");
                    }
                }
                return all;
            },
            (json, all) =>
            {
                json.BeginObject();
                foreach (KeyValuePair<TKey, TValue> it in all)
                {
                    value.Write(json.Name(key.Format(it.Key)), it.Value);
                }
                json.EndObject();
            });

        /// <summary>For an entry of any other map.</summary>
        public static Codec<KeyValuePair<TKey, TValue>> OfPair<TKey, TValue>(Codec<TKey> key, Codec<TValue> value) => new(
            json =>
            {
                json.BeginArray();
                TKey first = key.Read(json);
                TValue second = json.NextElement() ? value.Read(json) : throw new FormatException("a pair is too short");
                return json.NextElement() ? throw new FormatException("a pair is too long") : KeyValuePair.Create(first, second);
            },
            (json, it) =>
            {
                json.BeginArray();
                key.Write(json, it.Key);
                value.Write(json, it.Value);
                json.EndArray();
            });

        private static TextCodec<T> Whole<T>(Func<long, T> narrow)
            where T : IFormattable => new(
            it => narrow(long.Parse(it, Invariant)),
            it => it.ToString(null, Invariant),
            json => narrow(json.ReadInt64()),
            (json, it) => json.WriteRaw(it.ToString(null, Invariant)));

        private static Codec<T> Real<T>(Func<string, T> parse, Func<T, bool> isFinite, Func<T, string> format) => new(
            json => parse(json.ReadRealAsText()),
            (json, it) => json.WriteRaw(
                isFinite(it) ? KeepingSign(format(it)) : throw new InvalidCallException($"{it} cannot be sent; give a finite number")));

        // A node reads -0 as a whole number, which has no sign.
        private static string KeepingSign(string number) => number == "-0" ? "-0.0" : number;
    }
}
