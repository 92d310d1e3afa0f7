#nullable enable
using System;
using System.Threading.Tasks;
using Tern.Json;
using Tern.Wire;

namespace Tern
{
    /// <summary>What a method may do.</summary>
    public enum MethodKind
    {
        /// <summary>It changes its actor.</summary>
        Update,

        /// <summary>It only reads.</summary>
        Query,

        /// <summary>It calls other methods.</summary>
        Task,
    }

    /// <summary>One method of an actor, as <c>tern types</c> describes it.</summary>
    /// <typeparam name="T">The type of its result.</typeparam>
    public sealed class ActorMethod<T>
    {
        /// <summary>Takes the name that it has in Java.</summary>
        public ActorMethod(string name, MethodKind kind, Codec<T> result) => (Name, Kind, Result) = (name, kind, result);

        internal string Name { get; }

        internal MethodKind Kind { get; }

        internal Codec<T> Result { get; }
    }

    /// <summary>One actor, and the options of its calls. It is immutable. The references that <c>tern types</c> writes wrap it.</summary>
    public sealed class ActorHandle
    {
        private readonly Session _session;
        private readonly string _type;
        private readonly string _key;
        private readonly string _name;
        private readonly bool _multi;
        private string? _idempotencyKey;
        private string? _traceparent;
        private long? _ifVersion;
        private ActorView _view;
        private bool _moveHere;
        private long? _everyMs;

        /// <summary>Names an actor.</summary>
        public ActorHandle(TernClient client, string type, string key, bool multiInstance)
        {
            _session = (client ?? throw new ArgumentNullException(nameof(client))).Session;
            (_type, _key, _name, _multi) = (type, key ?? throw new ArgumentNullException(nameof(key)), $"{type}/{key}", multiInstance);
        }

        /// <summary>Names the call, so that repeating it, even from another client, applies it once.</summary>
        public ActorHandle WithIdempotencyKey(string? key) => With(it => it._idempotencyKey = key);

        /// <summary>Hangs the spans of the call under the one that this W3C <c>traceparent</c> names.</summary>
        public ActorHandle WithTraceparent(string traceparent) => With(it => it._traceparent = traceparent);

        /// <summary>Has an update rejected unless the actor is at this version.</summary>
        public ActorHandle IfVersion(long version) => With(it => it._ifVersion = version);

        /// <summary>Chooses the state that queries read.</summary>
        public ActorHandle WithView(ActorView view) => With(it => it._view = view);

        /// <summary>Asks that the actor first move to the caller's region.</summary>
        public ActorHandle MoveHere() => With(it => it._moveHere = true);

        /// <summary>Has each watch given at most one value in so long.</summary>
        public ActorHandle WatchingEvery(TimeSpan every) => With(it => it._everyMs = (long)Math.Ceiling(every.TotalMilliseconds));

        /// <summary>Calls a method, for its result.</summary>
        public Task<T> Result<T>(ActorMethod<T> method, Action<JsonWriter>? arguments) =>
            Start(method, arguments).Outcome(it => it.Result(method.Result));

        /// <summary>Calls an update, for its result and its version.</summary>
        public Task<Confirmed<T>> Confirmed<T>(ActorMethod<T> method, Action<JsonWriter>? arguments) =>
            Start(method, arguments).Outcome(it => it.ToConfirmed(method.Result));

        /// <summary>Calls a query, for its result and what it saw.</summary>
        public Task<Reading<T>> Reading<T>(ActorMethod<T> method, Action<JsonWriter>? arguments) =>
            Start(method, arguments).Outcome(it => it.ToReading(method.Result));

        /// <summary>Calls an update, for its first answer.</summary>
        public Task<Tentative<T>> Tentative<T>(ActorMethod<T> method, Action<JsonWriter>? arguments) =>
            Start(method, arguments).FirstAnswer(method.Result);

        /// <summary>Watches a query.</summary>
        public Watch Watch<T>(ActorMethod<T> method, Action<JsonWriter>? arguments, Action<Reading<T>> listener)
        {
            return _session.Start(new WatchRequest(_session, WriteWatch, it => listener(it.ToReading(method.Result)))).Watch;

            void WriteWatch(JsonWriter json)
            {
                Write(json, "watch", method.Name, arguments);
                json.Member("everyMs", _everyMs);
            }
        }

        /// <summary>Follows a query that returns the end of an <c>EventLog</c>. Tentative events may change their numbers, and are left out.</summary>
        public Watch Follow<T>(ActorMethod<Events<T>> method, long after, Action<T, long> listener) =>
            new EventFollower<T>(_multi && _view == ActorView.Tentative ? WithView(ActorView.Confirmed) : this, _session, method, after, listener).Watch;

        private ActorHandle With(Action<ActorHandle> change)
        {
            var copy = (ActorHandle)MemberwiseClone();
            change(copy);
            return copy;
        }

        private Call Start<T>(ActorMethod<T> method, Action<JsonWriter>? arguments)
        {
            bool isQuery = method.Kind == MethodKind.Query;
            bool isUpdate = method.Kind == MethodKind.Update;
            bool exact = isQuery ? _view != ActorView.Tentative : isUpdate && _idempotencyKey == null;
            CallKey? key = isQuery ? null : new CallKey(_session, _name, _idempotencyKey, mayBeNumbered: isUpdate, mayBePooled: _multi);
            VersionFloor? floor = _multi ? new VersionFloor(_session.Versions, _name, exact) : null;
            return _session.Start(new Call(_session, WriteCall, key, floor) { IsQuery = isQuery });

            void WriteCall(JsonWriter json)
            {
                Write(json, "call", method.Name, arguments);
                json.Member("move", _moveHere ? "here" : null).Member("traceparent", _traceparent);
                if (!isQuery)
                {
                    json.Member("ifVersion", _ifVersion).Member("idempotencyKey", _idempotencyKey);
                }
            }
        }

        private void Write(JsonWriter json, string op, string method, Action<JsonWriter>? arguments)
        {
            string? view = _view switch { ActorView.Confirmed => "confirmed", ActorView.Latest => "latest", _ => null };
            json.Member("op", op).Member("actor", _type).Member("key", _key).Member("method", method).Member("view", view);
            json.Name("args").BeginArray();
            arguments?.Invoke(json);
            json.EndArray();
        }
    }
}
