#nullable enable
using System;
using Tern.Json;

namespace Tern.Wire
{
    internal static class Tokens
    {
        /// <summary>Whom a token names. Whether it is genuine is for the nodes to say.</summary>
        public static string? SubjectOf(string? token)
        {
            if (token?.Split('.') is not { Length: 3 } parts)
            {
                return null;
            }
            string claims = parts[1].Replace('-', '+').Replace('_', '/');
            try
            {
                var json = new JsonReader(Convert.FromBase64String(claims.PadRight((claims.Length + 3) / 4 * 4, '=')));
                for (json.BeginObject(); json.NextName() is string name; json.Skip())
                {
                    if (name == "sub")
                    {
                        return json.ReadString();
                    }
                }
                return null;
            }
            catch (FormatException)
            {
                return null;
            }
        }
    }
}
