#nullable enable
using System.Threading.Tasks;

namespace Tern
{
    /// <summary>Which state a query of a multi-instance actor reads.</summary>
    public enum ActorView
    {
        /// <summary>The confirmed state and this region's own updates.</summary>
        Tentative,

        /// <summary>The confirmed state that this region has.</summary>
        Confirmed,

        /// <summary>The sequencer's state.</summary>
        Latest,
    }

    /// <summary>The result of a <c>void</c> method.</summary>
    public enum NoResult
    {
        /// <summary>The only one.</summary>
        None,
    }

    /// <summary>A result that is saved, or was read from saved state.</summary>
    /// <typeparam name="T">The type of the result.</typeparam>
    public sealed class Confirmed<T>
    {
        internal Confirmed(T result, long version) => (Result, Version) = (result, version);

        /// <summary>What the method returned.</summary>
        public T Result { get; }

        /// <summary>How many updates the actor had applied.</summary>
        public long Version { get; }
    }

    /// <summary>What a query or a watch saw, and how far it can be trusted.</summary>
    /// <typeparam name="T">The type of the result.</typeparam>
    public sealed class Reading<T>
    {
        internal Reading(T result, long version, bool tentative, long staleMs) =>
            (Result, Version, Tentative, StaleMs) = (result, version, tentative, staleMs);

        /// <summary>What the query returned.</summary>
        public T Result { get; }

        /// <summary>How many confirmed updates it saw.</summary>
        public long Version { get; }

        /// <summary>Whether it also saw this region's unconfirmed updates.</summary>
        public bool Tentative { get; }

        /// <summary>For a copy out of touch with its sequencer, since how long; otherwise 0.</summary>
        public long StaleMs { get; }
    }

    /// <summary>The first answer to an update of a multi-instance actor: what the region's copy expects.</summary>
    /// <typeparam name="T">The type of the result.</typeparam>
    public sealed class Tentative<T>
    {
        internal Tentative(Task<Confirmed<T>> verdict) => Verdict = verdict;

        /// <summary>False if the update failed on the copy's view or returned nothing, or a repeat found it already queued.</summary>
        public bool HasResult { get; internal set; }

        /// <summary>The result on the copy's view, if there is one.</summary>
        public T? Result { get; internal set; }

        /// <summary>How many confirmed updates that view had.</summary>
        public long Version { get; internal set; }

        /// <summary>Why it failed on that view. The sequencer still has the last word.</summary>
        public string? Objection { get; internal set; }

        /// <summary>Null if the first answer was already the confirmation.</summary>
        public string? Receipt { get; internal set; }

        /// <summary>The confirmed result, which may differ, or a <see cref="RejectedException"/>.</summary>
        public Task<Confirmed<T>> Verdict { get; }
    }
}
