#nullable enable
using System;
using System.Buffers.Text;
using System.Globalization;
using System.Text;

namespace Tern.Json
{
    /// <summary>Reads the JSON that a node sends, a token at a time. Anything unexpected is a <see cref="FormatException"/>.</summary>
    public sealed class JsonReader
    {
        private readonly byte[] _bytes;
        private int _at;

        internal JsonReader(byte[] bytes, int at = 0)
        {
            _bytes = bytes;
            _at = at;
        }

        internal int Position => _at;

        /// <summary>Enters an object.</summary>
        public void BeginObject() => Expect('{');

        /// <summary>A node sends every field, a null one too. One that did not come has another name in its build, or none.</summary>
        public static void Require(bool came, string field)
        {
            if (!came)
            {
                throw new FormatException($"{field} is missing; write the types again from the build that the cluster runs");
            }
        }

        /// <summary>The name of the object's next member, whose value must be read next. Null at its end.</summary>
        public string? NextName()
        {
            if (!More('}'))
            {
                return null;
            }
            string name = ReadString();
            Expect(':');
            return name;
        }

        /// <summary>Enters a value of a sealed type, and returns the name of its variant.</summary>
        public string BeginVariant()
        {
            BeginObject();
            return NextName() == "$type" ? ReadString() : throw Unexpected("\"$type\"");
        }

        /// <summary>Passes over a value of any kind.</summary>
        public void Skip()
        {
            int depth = 0;
            do
            {
                char next = Peek();
                if (next == '"')
                {
                    _ = Quoted(out _);
                }
                else if (next is '{' or '[' || (depth > 0 && next is '}' or ']' or ',' or ':'))
                {
                    depth += next is '{' or '[' ? 1 : next is '}' or ']' ? -1 : 0;
                    _at++;
                }
                else
                {
                    _ = Word();
                }
            }
            while (depth > 0);
        }

        /// <summary>Passes over the rest of an object.</summary>
        public void SkipMembers()
        {
            while (NextName() != null)
            {
                Skip();
            }
        }

        internal void BeginArray() => Expect('[');

        internal bool NextElement() => More(']');

        internal bool TakeNull() => Peek() == 'n' && Word().Length > 0;

        internal bool ReadBoolean() => Peek() is 't' or 'f' ? Word()[0] == 't' : throw Unexpected("true or false");

        internal long ReadInt64()
        {
            ReadOnlySpan<byte> word = Word();
            return Utf8Parser.TryParse(word, out long value, out int used) && used == word.Length
                ? value
                : throw Unexpected("a whole number");
        }

        /// <summary>NaN and the infinities come as strings.</summary>
        internal string ReadRealAsText() => Peek() == '"' ? ReadString() : Encoding.UTF8.GetString(Word());

        internal string ReadString()
        {
            string text = Encoding.UTF8.GetString(Quoted(out bool hasEscapes));
            return hasEscapes ? Unescape(text) : text;
        }

        private static string Unescape(string text)
        {
            var plain = new StringBuilder(text.Length);
            for (int i = 0; i < text.Length; i++)
            {
                if (text[i] != '\\')
                {
                    plain.Append(text[i]);
                }
                else if (text[++i] == 'u' && i + 4 < text.Length)
                {
                    plain.Append((char)ushort.Parse(text.AsSpan(i + 1, 4), NumberStyles.HexNumber, CultureInfo.InvariantCulture));
                    i += 4;
                }
                else
                {
                    plain.Append(text[i] switch { 'b' => '\b', 'f' => '\f', 'n' => '\n', 'r' => '\r', 't' => '\t', var it => it });
                }
            }
            return plain.ToString();
        }

        private ReadOnlySpan<byte> Quoted(out bool hasEscapes)
        {
            Expect('"');
            hasEscapes = false;
            for (int start = _at, end = start; end < _bytes.Length; end++)
            {
                if (_bytes[end] == '"')
                {
                    _at = end + 1;
                    return _bytes.AsSpan(start, end - start);
                }
                if (_bytes[end] == '\\')
                {
                    hasEscapes = true;
                    end++;
                }
            }
            throw Unexpected("the end of a string");
        }

        private ReadOnlySpan<byte> Word()
        {
            _ = Peek();
            int start = _at;
            while (_at < _bytes.Length && (char)_bytes[_at] is > ' ' and not (',' or '}' or ']'))
            {
                _at++;
            }
            return _at > start ? _bytes.AsSpan(start, _at - start) : throw Unexpected("a value");
        }

        private bool More(char end)
        {
            char next = Peek();
            if (next == end || next == ',')
            {
                _at++;
            }
            return next != end;
        }

        private void Expect(char mark) => _at = Peek() == mark ? _at + 1 : throw Unexpected($"'{mark}'");

        private char Peek()
        {
            while (_at < _bytes.Length && _bytes[_at] <= ' ')
            {
                _at++;
            }
            return _at < _bytes.Length ? (char)_bytes[_at] : throw Unexpected("more");
        }

        private FormatException Unexpected(string wanted) => new($"expected {wanted} near byte {_at} of the answer");
    }
}
