#nullable enable
using System;
using Tern.Json;

namespace Tern.Wire
{
    /// <summary>What a node sends: the body of an HTTP answer, and the id of the request.</summary>
    internal sealed class Reply
    {
        private readonly byte[] _bytes;

        /// <summary>Only the request knows the result's type. It is 0 if the result is null, as one that is no longer kept is.</summary>
        private readonly int _resultAt;

        public Reply(byte[] bytes)
        {
            _bytes = bytes;
            var json = new JsonReader(bytes);
            for (json.BeginObject(); json.NextName() is string name;)
            {
                if (!json.TakeNull())
                {
                    _resultAt = name == "result" ? json.Position : _resultAt;
                    Read(name, json);
                }
            }
        }

        public long Id { get; private set; }
        public string Status { get; private set; } = "";
        public long? Version { get; private set; }
        public long StaleMs { get; private set; }
        public string? Receipt { get; private set; }
        public string? Objection { get; private set; }
        public string? Reason { get; private set; }
        public bool Lost { get; private set; }
        /// <summary>For a doubt or a refusal: whether asking again is in vain.</summary>
        public bool IsFinal { get; private set; }

        /// <summary>For a refusal: whether a retry would add to an overload.</summary>
        public bool IsOverloaded { get; private set; }

        /// <summary>In a heartbeat: the node will close the socket once its open calls are answered.</summary>
        public bool NodeIsStopping { get; private set; }

        /// <summary>At the end of a task: the versions to which it brought multi-instance actors.</summary>
        public string? Seen { get; private set; }

        public string? Mark { get; private set; }
        public string? Region { get; private set; }
        public long RegionId { get; private set; }
        public string? Pool { get; private set; }
        public long Protocol { get; private set; }
        public long? TimeMs { get; private set; }
        public long? ExpiresInMs { get; private set; }

        /// <summary>In a greeting: the longest that the node will be silent while anything is open.</summary>
        public long? HeartbeatMs { get; private set; }

        public string? Key { get; private set; }

        /// <summary>For a query that threw: whether its view had tentative updates.</summary>
        public bool ThrewOnTentative { get; private set; }

        /// <summary>Whether the result is null only because it is no longer kept.</summary>
        public bool ResultDropped { get; private set; }

        public bool IsTentative => Status == "tentative";

        public bool HasResult => _resultAt != 0;

        public T Result<T>(Codec<T> codec)
        {
            if (codec is Codec<NoResult> || (!HasResult && !ResultDropped && default(T) == null))
            {
                return default!;
            }
            try
            {
                return HasResult
                    ? codec.Read(new JsonReader(_bytes, _resultAt))
                    : throw new UnreadableResultException("the call is confirmed, but its result is null or no longer kept");
            }
            catch (Exception failure) when (failure is FormatException or OverflowException)
            {
                throw new UnreadableResultException($"the result does not fit its type: {failure.Message}", failure);
            }
        }

        public Confirmed<T> ToConfirmed<T>(Codec<T> codec) => new(Result(codec), Version ?? 0);

        public Reading<T> ToReading<T>(Codec<T> codec) => new(Result(codec), Version ?? 0, IsTentative, StaleMs);

        public TernException ToFailure() => Status switch
        {
            "rejected" => new RejectedException(Reason ?? Status, Lost),
            "refused" => new RefusedException(Reason ?? Status),
            "in_doubt" => new InDoubtException(Reason ?? Status),
            _ => new InvalidCallException(Reason ?? Status),
        };

        private void Read(string name, JsonReader json)
        {
            switch (name)
            {
                case "id": Id = json.ReadInt64(); break;
                case "status": Status = json.ReadString(); break;
                case "version": Version = json.ReadInt64(); break;
                case "staleMs": StaleMs = json.ReadInt64(); break;
                case "receipt": Receipt = json.ReadString(); break;
                case "objection": Objection = json.ReadString(); break;
                case "reason": Reason = json.ReadString(); break;
                case "resultDropped": ResultDropped = json.ReadBoolean(); break;
                case "lost": Lost = json.ReadBoolean(); break;
                case "final": IsFinal = json.ReadBoolean(); break;
                case "overloaded": IsOverloaded = json.ReadBoolean(); break;
                case "stopping": NodeIsStopping = json.ReadBoolean(); break;
                case "tentative": ThrewOnTentative = json.ReadBoolean(); break;
                case "mark": Mark = json.ReadString(); break;
                case "seen": Seen = json.ReadString(); break;
                case "region": Region = json.ReadString(); break;
                case "regionId": RegionId = json.ReadInt64(); break;
                case "pool": Pool = json.ReadString(); break;
                case "protocol": Protocol = json.ReadInt64(); break;
                case "timeMs": TimeMs = json.ReadInt64(); break;
                case "expiresInMs": ExpiresInMs = json.ReadInt64(); break;
                case "heartbeatMs": HeartbeatMs = json.ReadInt64(); break;
                case "key": Key = json.ReadString(); break;
                default: json.Skip(); break;
            }
        }
    }
}
