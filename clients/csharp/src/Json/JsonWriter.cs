#nullable enable
using System;
using System.Globalization;
using System.Text;

namespace Tern.Json
{
    /// <summary>Writes JSON. A value that JSON cannot hold exactly is a <see cref="InvalidCallException"/>.</summary>
    public sealed class JsonWriter
    {
        /// <summary>Deeper than any node takes, and shallow enough for the stack.</summary>
        private const int MostDepth = 500;

        private readonly StringBuilder _text = new();
        private bool _needsComma;
        private int _depth;

        internal JsonWriter()
        {
        }

        /// <summary>Begins an object.</summary>
        public void BeginObject() => Begin('{');

        /// <summary>Begins the object of a variant of a sealed type.</summary>
        public void BeginVariant(string name)
        {
            BeginObject();
            Member("$type", name);
        }

        /// <summary>Ends either.</summary>
        public void EndObject() => End('}');

        /// <summary>Names a member, whose value must be written next.</summary>
        public JsonWriter Name(string name)
        {
            WriteString(name ?? throw new ArgumentNullException(nameof(name)));
            _text.Append(':');
            _needsComma = false;
            return this;
        }

        /// <summary>All that has been written.</summary>
        public override string ToString() => _text.ToString();

        internal void BeginArray() => Begin('[');

        internal void EndArray() => End(']');

        /// <summary>Leaves out a member that has no value.</summary>
        internal JsonWriter Member(string name, string? value)
        {
            if (value != null)
            {
                Name(name).WriteString(value);
            }
            return this;
        }

        internal JsonWriter Member(string name, long? value)
        {
            if (value is long number)
            {
                Name(name).WriteRaw(number.ToString(CultureInfo.InvariantCulture));
            }
            return this;
        }

        internal void WriteRaw(string json) => BeginValue().Append(json);

        internal void WriteString(string value)
        {
            BeginValue().Append('"');
            for (int i = 0; i < value.Length; i++)
            {
                char each = value[i];
                _ = each switch
                {
                    '"' or '\\' => _text.Append('\\').Append(each),
                    < ' ' => _text.Append("\\u").Append(((int)each).ToString("x4", CultureInfo.InvariantCulture)),
                    _ when !char.IsSurrogate(each) => _text.Append(each),
                    _ when char.IsSurrogatePair(value, i) => _text.Append(each).Append(value[++i]),
                    _ => throw new InvalidCallException("a string has half of a surrogate pair"),
                };
            }
            _text.Append('"');
        }

        private StringBuilder BeginValue()
        {
            if (_needsComma)
            {
                _text.Append(',');
            }
            _needsComma = true;
            return _text;
        }

        private void Begin(char mark)
        {
            if (++_depth > MostDepth)
            {
                throw new InvalidCallException("an argument holds itself, or nests too deeply");
            }
            BeginValue().Append(mark);
            _needsComma = false;
        }

        private void End(char mark)
        {
            _depth--;
            _text.Append(mark);
            _needsComma = true;
        }
    }
}
