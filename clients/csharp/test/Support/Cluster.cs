using System.Net.Security;
using System.Security.Cryptography.X509Certificates;

namespace Tern.Tests;

/// <summary>The real cluster of CSharpClientIT, which answers on this program's standard input.</summary>
internal static class Cluster
{
    public const string West = "virginia";
    public const string East = "oregon";

    private static readonly object Gate = new();
    private static readonly string Authority = Ask("authority");

    public static string Ask(string question)
    {
        lock (Gate)
        {
            Console.WriteLine($"?{question}");
            return Console.ReadLine()!;
        }
    }

    public static string[] Nodes(string region) => Ask($"nodes {region}").Split(' ');

    public static TernClient Connect(string region, Action<TernOptions>? change = null) => new(Options(Nodes(region), change));

    public static TernOptions Options(string[] nodes, Action<TernOptions>? change = null)
    {
        var options = new TernOptions(nodes)
        {
            Timeout = Limit,
            Silence = TimeSpan.FromSeconds(30),
            Token = () => Task.FromResult(Ask("token game service 3600")),
            ConfigureSocket = it => (it.Proxy, it.RemoteCertificateValidationCallback) = (null, IsANode),
        };
        change?.Invoke(options);
        return options;
    }

    private static bool IsANode(object sender, X509Certificate? certificate, X509Chain? chain, SslPolicyErrors errors)
    {
        chain!.ChainPolicy.TrustMode = X509ChainTrustMode.CustomRootTrust;
        chain.ChainPolicy.CustomTrustStore.ImportFromPemFile(Authority);
        return errors == SslPolicyErrors.RemoteCertificateChainErrors && chain.Build((X509Certificate2)certificate!);
    }
}
