#nullable enable
using System.Collections.Generic;
using Tern.Json;

namespace Tern
{
    /// <summary>The end of an actor's <c>EventLog</c>.</summary>
    /// <typeparam name="T">The type of the events.</typeparam>
    public sealed class Events<T>
    {
        internal Events(long last, IReadOnlyList<T> all) => (Last, All) = (last, all);

        /// <summary>The number of the latest event, or 0 if there has been none.</summary>
        public long Last { get; }

        /// <summary>Those up to it, the oldest first.</summary>
        public IReadOnlyList<T> All { get; }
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
                (long last, List<T> all) = (0, new List<T>());
                for (json.BeginObject(); json.NextName() is string name;)
                {
                    switch (name)
                    {
                        case "last": last = json.ReadInt64(); break;
                        case "events": all = list.Read(json); break;
                        default: json.Skip(); break;
                    }
                }
                return new Events<T>(last, all);
            },
            (json, it) =>
            {
                json.BeginObject();
                list.Write(json.Member("last", it.Last).Name("events"), new List<T>(it.All));
                json.EndObject();
            });
    }
}
