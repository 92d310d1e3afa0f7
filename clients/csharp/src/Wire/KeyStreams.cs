#nullable enable
using System;
using System.Collections.Generic;
using System.Security.Cryptography;

namespace Tern.Wire
{
    /// <summary>Numbers each actor's updates, so that it can remember them all in one record.</summary>
    internal sealed class KeyStreams
    {
        private readonly Recent<KeyStream> _byActor = new();

        /// <summary>All actors share it, since a player may use only so many.</summary>
        private string _name = RandomName();

        /// <summary>An actor that has been forgotten goes on above this, so that no number is used twice.</summary>
        public long Highest { get; set; }

        /// <summary>These are never forgotten, or a new floor would pass their open numbers.</summary>
        public Dictionary<string, KeyStream> Busy { get; } = new();

        public KeyStream Of(string actor)
        {
            KeyStream stream = (Busy.GetValueOrDefault(actor) ?? _byActor.Find(actor)) is { HasDoubt: false } known
                ? known
                : new KeyStream(this, actor, _name);
            _byActor.Set(actor, stream);
            return stream;
        }

        /// <summary>Gives this name to no further actor.</summary>
        public void Retire(string name) => _name = name == _name ? RandomName() : _name;

        private static string RandomName()
        {
            Span<byte> bits = stackalloc byte[sizeof(long)];
            RandomNumberGenerator.Fill(bits);
            return FormattableString.Invariant($"{BitConverter.ToInt64(bits):x16}");
        }
    }

    /// <summary>The numbers of one client's updates of one actor.</summary>
    internal sealed class KeyStream
    {
        /// <summary>An actor remembers only so many outcomes from a stream's floor on.</summary>
        private const int MostOpen = 512;

        private readonly KeyStreams _all;
        private readonly string _actor;
        private readonly string _name;
        private readonly SortedSet<long> _open = new();
        private long _last;

        public KeyStream(KeyStreams all, string actor, string name) => (_all, _actor, _name, _last) = (all, actor, name, all.Highest);

        /// <summary>A number that ended in doubt may be asked about again, so the floor must never pass it.</summary>
        public bool HasDoubt { get; private set; }

        public bool IsFull => _open.Count > 0 && _last + 1 - _open.Min >= MostOpen;

        public long Begin()
        {
            _open.Add(++_last);
            _all.Highest = Math.Max(_all.Highest, _last);
            _all.Busy[_actor] = this;
            return _last;
        }

        public string KeyOf(long number, long regionId) => FormattableString.Invariant($"tern#{regionId}.{_name}.{number}.{_open.Min}");

        public void End(long number, bool inDoubt)
        {
            if (inDoubt)
            {
                HasDoubt = true;
                _all.Retire(_name);
            }
            else
            {
                _open.Remove(number);
            }
            if ((HasDoubt || _open.Count == 0) && _all.Busy.GetValueOrDefault(_actor) == this)
            {
                _all.Busy.Remove(_actor);
            }
        }
    }
}
