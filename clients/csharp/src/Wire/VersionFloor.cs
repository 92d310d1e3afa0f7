#nullable enable
using System;

namespace Tern.Wire
{
    /// <summary>Notes the versions that one call of a multi-instance actor is told, so that no later query sees less.</summary>
    internal sealed class VersionFloor
    {
        private readonly Recent<long> _versions;
        private readonly string _actor;

        /// <summary>Whether only a restore can make the call's answer older than what was known at its start.</summary>
        private readonly bool _exact;
        private long _before;

        public VersionFloor(Recent<long> versions, string actor, bool exact) => (_versions, _actor, _exact) = (versions, actor, exact);

        public long Begin() => _before = _versions.Find(_actor);

        public void Hear(Reply reply)
        {
            if (reply.Version is long version)
            {
                bool restored = _exact && version < _before && !reply.IsTentative && !reply.ThrewOnTentative;
                _versions.Set(_actor, restored ? version : Math.Max(_versions.Find(_actor), version));
            }
        }
    }
}
