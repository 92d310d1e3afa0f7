#nullable enable
using System;
using Tern.Json;

namespace Tern.Wire
{
    internal static class Tokens
    {
        /// <summary>Whom a token names. Whether it is genuine is for the nodes to say.</summary>
        public static (string? Issuer, string? Sub)? SubjectOf(string? token)
        {
            if (token?.Split('.') is not { Length: 3 } parts)
            {
                return null;
            }
            string claims = parts[1].Replace('-', '+').Replace('_', '/');
            try
            {
                var json = new JsonReader(Convert.FromBase64String(claims.PadRight((claims.Length + 3) / 4 * 4, '=')));
                string? issuer = null, sub = null;
                for (json.BeginObject(); json.NextName() is string name;)
                {
                    switch (name)
                    {
                        case "iss": issuer = json.ReadRealAsText(); break;
                        case "sub": sub = json.ReadRealAsText(); break;
                        default: json.Skip(); break;
                    }
                }
                return (issuer, sub);
            }
            catch (FormatException)
            {
                return null;
            }
        }
    }
}
