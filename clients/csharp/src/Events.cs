#nullable enable
using System.Collections.Generic;
using Tern.Json;

namespace Tern
{
    /// <summary>The end of an actor's <c>EventLog</c>.</summary>
    /// <typeparam name="T">The type of the events.</typeparam>
    public sealed class Events<T>
    {
        private readonly List<int> _stamps;

        internal Events(long last, IReadOnlyList<T> all, List<int> stamps) => (Last, All, _stamps) = (last, all, stamps);

        /// <summary>The number of the latest event, or 0 if there has been none.</summary>
        public long Last { get; }

        /// <summary>Those up to it, the oldest first.</summary>
        public IReadOnlyList<T> All { get; }

        /// <summary>Tells whether a number still means the same event. Null if the event is not among these, or just before them.</summary>
        internal int? StampOf(long number) =>
            number <= Last && Last - number < _stamps.Count ? _stamps[_stamps.Count - 1 - (int)(Last - number)] : (int?)null;
    }

    /// <summary>What all logs of events have in common.</summary>
    public static class Events
    {
        /// <summary>In place of a number: the latest event, and those just before it.</summary>
        public const long Recent = -1;

        /// <summary>For the code that <c>tern types</c> writes.</summary>
        public static Codec<Events<T>> CodecOf<T>(Codec<List<T>> list) => new(
            json =>
            {
                (long last, List<T> all, List<int> stamps) = (0, new List<T>(), new List<int>());
                for (json.BeginObject(); json.NextName() is string name;)
                {
                    switch (name)
                    {
                        case "last": last = json.ReadInt64(); break;
                        case "events": all = list.Read(json); break;
                        case "stamps": stamps = Codecs.OfList(Codecs.OfInt).Read(json); break;
                        default: json.Skip(); break;
                    }
                }
                return new Events<T>(last, all, stamps);
            },
            (json, it) =>
            {
                json.BeginObject();
                list.Write(json.Member("last", it.Last).Name("events"), new List<T>(it.All));
                json.EndObject();
            });
    }
}
