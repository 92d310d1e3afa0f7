#nullable enable
using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>What a connection tells its client.</summary>
    internal interface IConnectionListener
    {
        /// <summary>Whether the node owes any request an answer.</summary>
        bool AwaitsAnswer { get; }

        void Connected(ConnectedNode node);

        void Received(Reply reply);

        void Dropped();

        void TimeTold();

        /// <summary>A node would not take the token. The connection goes on trying.</summary>
        void Denied(string reason);
    }

    /// <summary>One socket at a time, to whichever node answers in the region that was reached first.</summary>
    internal sealed class Connection : ISocketListener
    {
        /// <summary>The id of greetings, pings and renewals. Requests are numbered from 1.</summary>
        private const long OwnId = 0;

        /// <summary>A node sends an idle socket these by itself, which costs it less than to answer pings.</summary>
        private const long HeartbeatId = -2;
        private const long LongestPauseMs = 5000;
        private const long IdlePingMs = 45_000;

        /// <summary>The longest wait for the answer to a ping, in silences, and for how long a longer one holds.</summary>
        private const int MostPatience = 32;
        private const long PatientForMs = 60_000;

        private readonly TernOptions _options;
        private readonly IPlatform _platform;
        private readonly CallbackQueue _callbacks;
        private readonly SeenByTasks _seen = new();
        private readonly IConnectionListener _listener;
        private readonly Uri[] _addresses;
        private RegionTime _time = new();
        private ISocket? _socket;
        private IDisposable? _timer;
        private IDisposable? _renewal;
        private string? _region;
        private string? _token;
        private string? _trouble;
        private int _turn = -1;
        private int _failures;
        private int _patience = 1;

        /// <summary>What a message has lately been seen to need. Any more is a guess, which a ping puts to the test.</summary>
        private int _neededPatience = 1;
        private long _askedAtMs;
        private long _patientUntilMs;
        private long _heardAtMs;
        private bool _doubted;

        /// <summary>Whether the node has promised heartbeats that come before a ping is due.</summary>
        private bool _beats;

        public Connection(TernOptions options, IPlatform platform, CallbackQueue callbacks, IConnectionListener listener)
        {
            (_options, _platform, _callbacks, _listener) = (options, platform, callbacks, listener);
            _addresses = options.Nodes.Select(SocketOf).ToArray();
        }

        /// <summary>Where the socket leads, once the node has taken the token.</summary>
        public ConnectedNode? Current { get; private set; }

        public bool TakesNumberedKeys { get; private set; }

        /// <summary>Whether that node is stopping, so that new calls should wait for the next.</summary>
        public bool IsStopping { get; private set; }

        public long? RegionTimeMs => _time.NowMs;

        /// <summary>Why a call has had no answer, for one that gives up.</summary>
        public string Trouble =>
            Current != null ? $"{Current.Address} did not answer in time"
            : (_region == null ? "no node could be reached" : $"no node of {_region} could be reached; to go to another region, make another client")
                + (_trouble == null ? "" : $" ({_trouble})");

        private long SilenceMs => (long)_options.Silence.TotalMilliseconds;

        /// <summary>How often a node is asked to break its silence while anything is open.</summary>
        private long HeartbeatMs => Math.Min(IdlePingMs, SilenceMs * 7 / 5);

        /// <summary>A random pause that doubles with each failure, so that a crowd does not come back at once.</summary>
        public static long BackoffMs(int failures) => RandomBelow(Math.Min(LongestPauseMs, 50L << Math.Min(failures, 10)));

        /// <summary>Whether the time must be told anew before a call can be dated. It has then been asked for.</summary>
        public bool AwaitsTime()
        {
            RefreshTime();
            return _time.IsStale;
        }

        /// <summary>Sends the members of a frame, or nothing while there is no connection.</summary>
        public void Send(long id, string members)
        {
            if (Current != null)
            {
                _socket?.Send(Frame(id, members));
            }
        }

        public void Dial()
        {
            _turn = (_turn + 1) % _addresses.Length;
            _socket = _platform.Dial(_addresses[_turn], this);
            After(2 * SilenceMs, () => Drop("it did not answer"));
        }

        public void Close()
        {
            _timer?.Dispose();
            _renewal?.Dispose();
            _socket?.Dispose();
            IsStopping = false;
            (_socket, Current, _time, _doubted) = (null, null, new RegionTime(), false);
        }

        void ISocketListener.Opened() => WithToken(Greet, failure => Deny($"getting a token failed: {failure}"));

        void ISocketListener.Closed(string reason, bool nodeIsStopping) => Drop(reason, atOnce: nodeIsStopping && Current != null);

        void ISocketListener.Received(Reply reply)
        {
            Heard();
            if (reply.Id == OwnId)
            {
                _time.Told(reply.TimeMs);
                PlanRenewal(reply.ExpiresInMs);
            }
            if (Current == null)
            {
                Greeted(reply);
                return;
            }
            _failures = 0;
            IsStopping |= reply.NodeIsStopping;
            if (reply.Id == OwnId)
            {
                _patience = _neededPatience;
                _listener.TimeTold();
            }
            else if (reply.Id == HeartbeatId)
            {
                TestPatience();
            }
            else
            {
                RefreshTime();
                TestPatience();
                _seen.Hear(reply);
                _listener.Received(reply);
            }
        }

        private static string Frame(long id, string members) => FormattableString.Invariant($"{{\"id\":{id},{members}}}");

        private static long RandomBelow(long bound) => bound * (Guid.NewGuid().GetHashCode() & 0xFFFF) >> 16;

        private static Uri SocketOf(string node) =>
            Uri.TryCreate(node, UriKind.Absolute, out Uri? address) && address.Scheme is "http" or "https"
                ? new Uri("ws" + address.AbsoluteUri["http".Length..].TrimEnd('/') + "/v1/socket")
                : throw new ArgumentException($"'{node}' is no address of a node; give one like http://127.0.0.1:7101");

        /// <summary>Under another subject, the keys and receipts of the open calls would mean nothing.</summary>
        private void Greet(string? token)
        {
            if (_region != null && Tokens.SubjectOf(token) != Tokens.SubjectOf(_token))
            {
                Deny("the token names another subject, or none; use a client for each subject");
                return;
            }
            _token = token;
            SendOwn("hello", token);
        }

        private void Greeted(Reply reply)
        {
            if (reply.Status == "invalid")
            {
                Deny(reply.Reason ?? "the node would not take the token");
            }
            else if (reply.Region == null)
            {
                Drop(reply.Reason);
            }
            else if (_region != null && reply.Region != _region)
            {
                // Another region knows nothing of this one's receipts, and its view lacks their updates.
                Drop(_trouble, atOnce: _turn + 1 < _addresses.Length);
            }
            else
            {
                (_region, _trouble, TakesNumberedKeys) = (reply.Region, null, reply.Protocol >= 2);
                Current = new ConnectedNode(_options.Nodes[_turn], reply.Region, reply.RegionId) { Pool = reply.Pool };
                _beats = reply.HeartbeatMs <= HeartbeatMs;
                ExpectLife();
                _listener.Connected(Current);
            }
        }

        /// <summary>If a renewal fails, the node closes the socket in the end, and the next one asks for a token again.</summary>
        private void PlanRenewal(long? expiresInMs)
        {
            if (expiresInMs is long lastsMs)
            {
                _renewal?.Dispose();
                _renewal = _platform.After((lastsMs / 10 * 7) + RandomBelow(lastsMs / 5), () => WithToken(Renew, _ => { }));
            }
        }

        private void Renew(string? token)
        {
            if (token != _token && Tokens.SubjectOf(token) == Tokens.SubjectOf(_token))
            {
                _token = token;
                SendOwn("renew", token);
            }
        }

        private void WithToken(Action<string?> then, Action<string> otherwise)
        {
            ISocket? asking = _socket;
            if (_options.Token is Func<Task<string>> source)
            {
                _callbacks.Add(() => Ask(source).ContinueWith(Got, CancellationToken.None, TaskContinuationOptions.ExecuteSynchronously, TaskScheduler.Default));
            }
            else
            {
                then(null);
            }

            // What the function throws at once becomes the task's failure too.
            static async Task<string> Ask(Func<Task<string>> source) => await source().ConfigureAwait(false);

            void Got(Task<string> token)
            {
                lock (_platform.Gate)
                {
                    if (_socket == asking && token.IsCompletedSuccessfully)
                    {
                        then(token.Result);
                    }
                    else if (_socket == asking)
                    {
                        otherwise(token.Exception?.GetBaseException().Message ?? "it was cancelled");
                    }
                }
            }
        }

        private void RefreshTime()
        {
            if (Current != null && _time.ShouldAsk)
            {
                SendOwn("ping");
            }
        }

        /// <summary>The answer comes behind all that was asked for again, so no large message can still be due.</summary>
        private void TestPatience()
        {
            if (_patience > _neededPatience && _heardAtMs - _askedAtMs > SilenceMs)
            {
                SendOwn("ping");
            }
        }

        private void SendOwn(string op, string? token = null)
        {
            _askedAtMs = _platform.SteadyMs;
            _time.Asked(new Moment(_platform));
            JsonWriter frame = new JsonWriter().Member("op", op).Member("token", token).Member("heartbeat", op == "hello" ? HeartbeatId : null);
            if (op == "hello")
            {
                frame.Member("heartbeatMs", HeartbeatMs).Member("seen", _seen.Text).Name("finalDoubts").WriteRaw("true");
            }

            _socket?.Send(Frame(OwnId, frame.ToString()));
        }

        private void Heard()
        {
            long nowMs = _platform.SteadyMs;
            if (_doubted && nowMs - _heardAtMs > 2 * SilenceMs && _listener.AwaitsAnswer)
            {
                (_neededPatience, _patientUntilMs) = (_patience, nowMs + PatientForMs);
            }
            else if (nowMs > _patientUntilMs)
            {
                _patience = _neededPatience = 1;
            }
            _heardAtMs = nowMs;
            if (_doubted)
            {
                _doubted = false;
                ExpectLife();
            }
        }

        /// <summary>
        /// A frozen node or a dead route closes nothing, so only silence shows it. But a large message is silent too until
        /// it is whole, and would be asked for again, so the next socket gets longer.
        /// </summary>
        private void ExpectLife()
        {
            long leftMs = _heardAtMs + (_listener.AwaitsAnswer ? SilenceMs : IdlePingMs) - _platform.SteadyMs;
            if (leftMs > 0)
            {
                After(Math.Min(leftMs, SilenceMs), ExpectLife);
                return;
            }
            _doubted = true;
            long untilOverdueMs = _beats ? _heardAtMs + (SilenceMs * 8 / 5) - _platform.SteadyMs : 0;
            if (untilOverdueMs > 0)
            {
                After(untilOverdueMs, () => Probe(untilOverdueMs));
            }
            else
            {
                Probe(0);
            }
        }

        private void Probe(long waitedMs)
        {
            SendOwn("ping");
            After((SilenceMs * _patience) - waitedMs, () =>
            {
                _patience = Math.Min(MostPatience, 2 * _patience);
                _patientUntilMs = _platform.SteadyMs + PatientForMs;
                Drop("it fell silent");
            });
        }

        private void Deny(string reason)
        {
            Drop(reason);
            _listener.Denied(reason);
        }

        /// <summary>Gives this node up, and goes on to the next.</summary>
        private void Drop(string? reason, bool atOnce = false)
        {
            bool wasConnected = Current != null;
            _trouble = reason;
            Close();
            After(atOnce ? 0 : BackoffMs(_failures++), Dial);
            if (wasConnected)
            {
                _listener.Dropped();
            }
        }

        private void After(long delayMs, Action action)
        {
            _timer?.Dispose();
            _timer = _platform.After(delayMs, action);
        }
    }
}
