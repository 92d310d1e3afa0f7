#nullable enable
using System;

namespace Tern.Json
{
    /// <summary>The form of one type in JSON. <c>tern types</c> writes one for each of the application's types.</summary>
    /// <typeparam name="T">The type in C#.</typeparam>
    public class Codec<T>
    {
        private readonly Func<JsonReader, T> _read;
        private readonly Action<JsonWriter, T> _write;

        /// <summary>Makes a codec of two functions, neither of which meets a null.</summary>
        public Codec(Func<JsonReader, T> read, Action<JsonWriter, T> write)
        {
            _read = read;
            _write = write;
        }

        /// <summary>Reads a value. An actor can return null for any object, which a value type cannot stand for.</summary>
        public T Read(JsonReader json)
        {
            if (!(json ?? throw new ArgumentNullException(nameof(json))).TakeNull())
            {
                return _read(json);
            }
            return default(T) == null ? default! : throw new FormatException($"a {typeof(T).Name} is null; declare it @Nullable");
        }

        /// <summary>Writes a value.</summary>
        public void Write(JsonWriter json, T value)
        {
            if (value == null)
            {
                (json ?? throw new ArgumentNullException(nameof(json))).WriteRaw("null");
            }
            else
            {
                _write(json, value);
            }
        }
    }

    /// <summary>The form of a type whose values can be the names in an object.</summary>
    /// <typeparam name="T">The type in C#.</typeparam>
    public sealed class TextCodec<T> : Codec<T>
    {
        internal TextCodec(Func<string, T> parse, Func<T, string> format)
            : this(parse, format, json => parse(json.ReadString()), (json, value) => json.WriteString(format(value)))
        {
        }

        internal TextCodec(Func<string, T> parse, Func<T, string> format, Func<JsonReader, T> read, Action<JsonWriter, T> write)
            : base(read, write)
        {
            Parse = parse;
            Format = format;
        }

        internal Func<string, T> Parse { get; }

        internal Func<T, string> Format { get; }
    }
}
