#nullable enable
using System;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>The idempotency key of an update or a task, and its date.</summary>
    internal sealed class CallKey
    {
        /// <summary>Less than an outcome is promised to be kept, or a late retry would be taken for a new call.</summary>
        private const long RepeatWithinMs = 14 * 60_000;

        /// <summary>A key that was given may already be 15 minutes old, and outcomes are kept for 20.</summary>
        private const long GivenKeyWithinMs = 3 * 60_000;
        private const long KeyLastsMs = 15 * 60_000;

        private readonly Session _session;
        private readonly string _actor;
        private readonly bool _given;
        private readonly bool _mayBeNumbered;
        private readonly bool _mayBePooled;
        private readonly Moment _made;

        /// <summary>When the first attempt left that may have been applied.</summary>
        private Moment _sent;
        private long? _dateMs;
        private long? _firstUseMs;
        private KeyStream? _stream;
        private long _number;
        private (long RegionId, string? Pool) _target;

        public CallKey(Session session, string actor, string? given, bool mayBeNumbered, bool mayBePooled)
        {
            _mayBePooled = mayBePooled;
            (_session, _actor, _given, _mayBeNumbered, Text) = (session, actor, given != null, mayBeNumbered, given);
            _made = _sent = new Moment(session.Platform);
        }

        /// <summary>Unless the application gave it, it is made for the first attempt.</summary>
        public string? Text { get; private set; }

        public bool IsGiven => _given;

        public bool EndedInDoubtBefore => EarlierDoubt != null;

        private Doubt? EarlierDoubt => _given ? _session.Doubted.Find(Name) : null;

        private string Name => $"{_actor}\n{Text}";

        public bool MayBeForgotten(bool doubtful) => _given ? _made.AgoMs > GivenKeyWithinMs : doubtful && _sent.AgoMs > RepeatWithinMs;

        /// <summary>What an attempt adds to its frame. Once an earlier one may have been applied, that stays the same.</summary>
        public JsonWriter ForAttempt(ConnectedNode node, bool doubtful)
        {
            var more = new JsonWriter();
            long? nowMs = _session.Connection.RegionTimeMs;
            if (!doubtful && _given)
            {
                _firstUseMs = nowMs is long it ? Math.Min(_firstUseMs ?? long.MaxValue, it - _made.AgoMs) : null;
                _dateMs = _firstUseMs is long madeMs ? Math.Min(madeMs - KeyLastsMs, EarlierDoubt?.FirstUseMs ?? long.MaxValue) : null;
            }
            else if (!doubtful)
            {
                (_sent, _dateMs, _firstUseMs) = (new Moment(_session.Platform), nowMs, nowMs);
                Make(node, nowMs);
                if (_stream != null)
                {
                    more.Name("fresh").WriteRaw("true");
                }
            }
            return more.Member("idempotencyKey", _given ? null : Text).Member("keyDate", _dateMs);
        }

        /// <summary>Says that the call's outcome is known. From here on the key may come to name a new call.</summary>
        public void Settle()
        {
            if (EarlierDoubt is Doubt doubt)
            {
                doubt.FirstUseMs = null;
            }
        }

        public void End(bool inDoubt)
        {
            _stream?.End(_number, inDoubt);
            if (inDoubt)
            {
                _session.Doubted.Set(Name, new Doubt { FirstUseMs = EarlierDoubt?.FirstUseMs ?? _firstUseMs });
            }
        }

        private void Make(ConnectedNode node, long? nowMs)
        {
            if (Text == null && _mayBeNumbered && _session.Connection.TakesNumberedKeys && _session.Streams.Of(_actor) is { IsFull: false } stream)
            {
                (_stream, _number) = (stream, stream.Begin());
            }
            (long, string?) target = (node.RegionId, _mayBePooled && nowMs != null ? node.Pool : null);
            if (_stream != null && target != _target)
            {
                _target = target;
                string page = _target.Pool == null ? "" : FormattableString.Invariant($".{_target.Pool}.{nowMs / 1000}");
                Text = _stream.KeyOf(_number, node.RegionId) + page;
            }
            Text ??= Guid.NewGuid().ToString("N");
        }

        /// <summary>What is remembered of a key whose call ended in doubt.</summary>
        internal sealed class Doubt
        {
            /// <summary>The region's time of the first attempt that may have been applied, until an answer settles it.</summary>
            public long? FirstUseMs { get; set; }
        }
    }
}
