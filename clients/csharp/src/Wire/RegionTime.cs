#nullable enable
using System;
using System.Collections.Generic;

namespace Tern.Wire
{
    /// <summary>An instant by two clocks, since the one stands still while a device sleeps and the other is set.</summary>
    internal readonly struct Moment
    {
        /// <summary>If the two have parted by more, the device has slept, or the one has been set.</summary>
        private const long LeapMs = 30_000;

        private readonly IPlatform _clocks;
        private readonly long _wallMs;
        private readonly long _steadyMs;

        public Moment(IPlatform clocks) => (_clocks, _wallMs, _steadyMs) = (clocks, clocks.WallMs, clocks.SteadyMs);

        public long AgoMs => Math.Max(_clocks.WallMs - _wallMs, _clocks.SteadyMs - _steadyMs);

        public bool LeaptSince => Math.Abs(_clocks.WallMs - _wallMs - (_clocks.SteadyMs - _steadyMs)) > LeapMs;
    }

    /// <summary>The time by which the region dates calls, as one socket has been told it.</summary>
    internal sealed class RegionTime
    {
        /// <summary>A socket that is never silent asks this often.</summary>
        private const long AskEveryMs = 60_000;

        private readonly Queue<Moment> _unanswered = new();
        private Moment _lastAsked;

        /// <summary>An answer may wait through a sleep, so it counts from when it was asked for.</summary>
        private Moment _askedForTold;
        private long? _toldMs;

        /// <summary>Null if the node is too old to tell it.</summary>
        public long? NowMs => _toldMs is long toldMs ? toldMs + _askedForTold.AgoMs : null;

        /// <summary>Whether it must be told anew before a call can be dated.</summary>
        public bool IsStale => _toldMs != null && _askedForTold.LeaptSince;

        public bool ShouldAsk => _toldMs != null && (_lastAsked.AgoMs > AskEveryMs || _lastAsked.LeaptSince);

        public void Asked(Moment now)
        {
            _lastAsked = now;
            _unanswered.Enqueue(now);
        }

        public void Told(long? timeMs)
        {
            if (_unanswered.TryDequeue(out Moment asked) && timeMs != null)
            {
                (_toldMs, _askedForTold) = (timeMs, asked);
            }
        }
    }
}
