#nullable enable
using System;
using System.Threading.Tasks;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>A request with one outcome, which for a tentative update comes after a first answer.</summary>
    internal sealed class Call : Request
    {
        private readonly TaskCompletionSource<Reply> _first = new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly TaskCompletionSource<Reply> _last = new(TaskCreationOptions.RunContinuationsAsynchronously);

        /// <summary>Null for a request that changes nothing.</summary>
        private readonly CallKey? _key;

        /// <summary>Null unless the actor is multi-instance.</summary>
        private readonly VersionFloor? _floor;
        private IDisposable? _deadline;
        private long? _minVersion;
        private bool _inFlight;

        /// <summary>Whether an earlier attempt may have been applied.</summary>
        private bool _doubtful;
        private bool _awaitsTime;
        private string? _trouble;

        public Call(Session session, Action<JsonWriter> frame, CallKey? key = null, VersionFloor? floor = null)
            : base(session, frame) => (_key, _floor) = (key, floor);

        public bool IsQuery { get; set; }

        /// <summary>Set from the start if the call was made before, and only its verdict is wanted.</summary>
        public string? Receipt { get; set; }

        public override void Begin(long id)
        {
            // A query always has one, so that a node refuses the call if the method is no longer a query.
            long known = _floor?.Begin() ?? 0;
            _minVersion = IsQuery ? known : null;
            if (Receipt == null)
            {
                _deadline = Session.Platform.After(
                    (long)Session.Options.Timeout.TotalMilliseconds, () => Fail(new RefusedException(_trouble ?? Session.Connection.Trouble)));
            }
            base.Begin(id);
        }

        public override void Attempt()
        {
            _awaitsTime = Session.Connection.AwaitsTime();
            if (Session.Connection.Current is not ConnectedNode node || Session.Connection.IsStopping || _awaitsTime)
            {
                return;
            }
            if (Receipt != null && !Session.MayResume())
            {
                AttemptLater();
            }
            else if (Receipt != null)
            {
                SendInstead(new JsonWriter().Member("op", "follow").Member("receipt", Receipt));
            }
            else if (_key?.MayBeForgotten(_doubtful) == true)
            {
                Fail(new RefusedException("it has waited so long that its key may be forgotten; read the actor"));
            }
            else
            {
                SendWith(_key?.ForAttempt(node, _doubtful) ?? new JsonWriter().Member("minVersion", _minVersion));
                _inFlight = true;
            }
        }

        public override void TimeTold()
        {
            if (_awaitsTime)
            {
                Attempt();
            }
        }

        public override void Receive(Reply reply)
        {
            _inFlight = false;
            _floor?.Hear(reply);
            if (Receipt == null && reply.Status is not ("refused" or "in_doubt"))
            {
                Session.Budget.Answered();
            }
            if (reply.IsFinal)
            {
                _doubtful |= reply.Status == "in_doubt";
                Fail(new RefusedException(reply.Reason ?? reply.Status));
            }
            else if (!MayRetry(reply))
            {
                Fail(reply.ToFailure());
            }
            else if (reply.Status is "refused" or "in_doubt")
            {
                _doubtful |= reply.Status == "in_doubt";
                _trouble = reply.Reason ?? reply.Status;
                AttemptLater();
            }
            else if (reply.Status is "rejected" or "invalid")
            {
                if (reply.Status == "rejected")
                {
                    _key?.Settle();
                }
                Fail(reply.ToFailure(), answered: true);
            }
            else if (reply.Receipt != null)
            {
                // From here on the verdict is awaited for as long as it takes, as through a partition.
                _deadline?.Dispose();
                (Receipt, _doubtful) = (reply.Receipt, true);
                _first.TrySetResult(reply);
            }
            else
            {
                _key?.Settle();
                End(inDoubt: false);
                _last.SetResult(reply);
            }
        }

        public override void Dropped()
        {
            base.Dropped();
            _doubtful |= _inFlight;
            _inFlight = false;
        }

        public override void Fail(TernException failure) => Fail(failure, answered: false);

        /// <summary>The result is read on the thread pool, and outside the client's lock.</summary>
        public async Task<T> Outcome<T>(Func<Reply, T> read) => read(await _last.Task.ConfigureAwait(false));

        public async Task<Tentative<T>> FirstAnswer<T>(Codec<T> codec)
        {
            await Task.WhenAny(_first.Task, _last.Task).ConfigureAwait(false);
            Reply reply = await (_first.Task.IsCompleted ? _first : _last).Task.ConfigureAwait(false);
            var answer = new Tentative<T>(Outcome(it => it.ToConfirmed(codec)))
            {
                Version = reply.Version ?? 0,
                Objection = reply.Objection,
                Receipt = reply.Receipt,
            };
            try
            {
                answer.Result = reply.HasResult ? reply.Result(codec) : default;
                answer.HasResult = reply.HasResult;
            }
            catch (UnreadableResultException)
            {
                // That would claim a confirmation. The verdict tells of it, if it is still so.
            }
            return answer;
        }

        /// <summary>
        /// Only a rejection says anything of the attempts that went unanswered. A failure is answered if a node said it of the request
        /// itself, as of a receipt that is damaged.
        /// </summary>
        private void Fail(TernException failure, bool answered)
        {
            bool mayBeApplied = _key != null ? _doubtful || _inFlight || _key.EndedInDoubtBefore : Receipt != null && !answered;
            bool unknown = mayBeApplied && failure is RefusedException or InvalidCallException;
            End(unknown);

            // Another client may have sent a key that was given, such as this game before a restart.
            bool mayBeRepeat = _key is { IsGiven: true } && failure is RefusedException;
            _last.SetException(unknown || mayBeRepeat ? new InDoubtException(failure.Message, _key?.Text) : failure);
        }

        /// <summary>Only a repeat can settle a doubt, and only a receipt can tell a verdict, so those need no budget.</summary>
        private bool MayRetry(Reply reply) =>
            !reply.IsOverloaded || _doubtful || Receipt != null || Session.Budget.Take(Session.Platform.SteadyMs);

        private void End(bool inDoubt)
        {
            _deadline?.Dispose();
            _key?.End(inDoubt);
            Forget();
        }
    }
}
