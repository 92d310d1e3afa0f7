# Tying each token key to an issuer and its roles

## The problem

The guide told studios to add their login service's keys to the file that `tern certs` made. Any key there could sign any role ([X200](bugs/X200-a-login-key-made-operators.md)).
The files that exist do not say which key is whose, and the operators' private key is kept off the nodes.

## Telling the keys of an old file apart

| option | verdict |
| --- | --- |
| All may still give any role, unless a setting says otherwise | The default stays unsafe. |
| None may give Tern's roles | The node starts, and the operators find out from a 403. |
| A key of the form that `tern certs` makes is an operator's | Its `kid` is its RFC 7638 thumbprint, which is what that RFC suggests to everybody. A login service's key can have the very same form. |
| **Refuse every old file** | Chosen in the end. It stops clusters that never added a key, but one command mends that. |
| That form, and the only key in the file | Chosen at first, and [not always true](bugs/X223-a-rotation-listed-a-login-key.md). `tern init` needs an admin's token, so the only key of a cluster that works is its operators'. Its tokens may name no issuer, which an OpenID provider's always do. |

An old file is refused at start, with the steps. New files list the
thumbprints of the keys that `tern certs` made, so a key that is added by hand is refused too.

## Roles

`roles` must be written, even if empty. A default of "all but Tern's three" would let a provider's "moderator" match a rule of that name, and a default of none would quietly
demote a studio's moderators. A role that is not listed is dropped, and the token is still good: the provider's own admins play the game too.

## Real providers

Scripts that played OpenID providers found four faults. Each issuer now has its own audience, since an ID token's `aud` is a client id that its provider chose. A lone role may be a string, and a key need not have the `kid` or thumbprint that a header gives it.

A node that restarted while its login service was away was ready, and called good tokens bad. To stay unready would have let that service's outage take a region down in a rolling upgrade.
So a node keeps the published keys in its data folder, and starts with them if they are under a week old. A new node in such an outage still answers 401.
