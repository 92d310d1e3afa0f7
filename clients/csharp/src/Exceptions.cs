#nullable enable
using System;

namespace Tern
{
    /// <summary>Why a call did not succeed. The subclass tells what may be done about it.</summary>
    public abstract class TernException : Exception
    {
        private protected TernException(string reason, Exception? cause = null)
            : base(reason, cause)
        {
        }
    }

    /// <summary>Not applied, and never will be.</summary>
    public sealed class RejectedException : TernException
    {
        internal RejectedException(string reason, bool lost)
            : base(reason) => Lost = lost;

        /// <summary>Its host died, or a later update overtook it. No actor objected, so it may be made anew.</summary>
        public bool Lost { get; }
    }

    /// <summary>Not applied by any attempt that there was time for. Safe to make again.</summary>
    public sealed class RefusedException : TernException
    {
        internal RefusedException(string reason)
            : base(reason)
        {
        }
    }

    /// <summary>May or may not be applied.</summary>
    public sealed class InDoubtException : TernException
    {
        internal InDoubtException(string reason, string? idempotencyKey = null)
            : base(reason) => IdempotencyKey = idempotencyKey;

        /// <summary>Calling again with this key tells which.</summary>
        public string? IdempotencyKey { get; }
    }

    /// <summary>The request or its token is wrong, and the message says how to mend it.</summary>
    public sealed class InvalidCallException : TernException
    {
        internal InvalidCallException(string reason)
            : base(reason)
        {
        }
    }

    /// <summary>The call is confirmed, but its result is no longer kept, or does not fit its type in C#. Do not make it again.</summary>
    public sealed class UnreadableResultException : TernException
    {
        internal UnreadableResultException(string reason, Exception? cause = null)
            : base(reason, cause)
        {
        }
    }
}
