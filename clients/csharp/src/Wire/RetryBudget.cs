#nullable enable
using System;

namespace Tern.Wire
{
    /// <summary>
    /// Bounds the retries of calls that were refused as overloaded. They are free at first. If the overload lasts, there is one for
    /// every ten calls that are answered.
    /// </summary>
    internal sealed class RetryBudget
    {
        /// <summary>A pause of a node, or a burst, is over within this time.</summary>
        private const long GraceMs = 2000;

        /// <summary>An overload has ended once nothing has been refused for this long.</summary>
        private const long CalmMs = 10_000;

        /// <summary>Or for this long, if a call has been answered since. A refused retry is heard of sooner.</summary>
        private const long ServedCalmMs = 3000;
        private const int AnswersARetry = 10;
        private const int MostCredit = 10 * AnswersARetry;

        private int _credit;
        private long _overloadedFromMs;
        private long _refusedAtMs;
        private long _calmFromMs = long.MinValue;

        public void Answered()
        {
            _credit = Math.Min(MostCredit, _credit + 1);
            _calmFromMs = Math.Min(_calmFromMs, _refusedAtMs + ServedCalmMs);
        }

        /// <summary>Counts a refusal, and says whether its call may be tried again.</summary>
        public bool Take(long nowMs)
        {
            _overloadedFromMs = nowMs > _calmFromMs ? nowMs : _overloadedFromMs;
            _refusedAtMs = nowMs;
            _calmFromMs = nowMs + CalmMs;
            if (nowMs - _overloadedFromMs < GraceMs)
            {
                return true;
            }
            bool may = _credit >= AnswersARetry;
            _credit -= may ? AnswersARetry : 0;
            return may;
        }
    }
}
