# Signed tokens for browsers

A token for a view read every seller's rows, and a page on another origin could not connect. So a customer needed a gateway before one seller saw a result.
The claims were given. The open questions were where the limit is enforced, and what else could tell a reader about other rows. Nothing here was timed.

| Question | Option | Verdict |
|---|---|---|
| The limit | Add the claims to the request's `key_json` filters | Wrong twice. Filters on one column are alternatives, so a client could add another seller. And a filter keeps `_error` rows without a key, which name any group |
| | **A separate scope in `RowQuery`** | It is part of the cache key, so equal tokens share a selection, and no reader gets another's |
| Other routes | Treat the token as a user with `read:VIEW` | That right also opens the catalog and the view's receipts, whose counts cover all sellers |
| | **Only routes with `access_token` accept it** | A new route is closed to such tokens unless it asks for them |
| CORS | Netty's `CorsHandler` | It answers a preflight at once, so behind a pipelined request its response would overtake. The connection already serves requests in order |
| | **A preflight is a public route** | 60 lines |
| Public keys | PEM files | The library needs Bouncy Castle for them, and the JDK's decoder is a preview |
| | **A JSON Web Key Set** | It is what identity providers publish, and holds several keys |

## Cases that a direct use of the library gets wrong

- Its JSON parser turns a large or fractional number into a `double`, and two ids could then be equal. The verified payload is parsed again with exact decimals.
- Its base64 decoder ignores unused bits, so a token whose last character is changed can still verify. That grants nothing, but "an altered token gets 401" would be false. The signature must be canonical.
- It allows 60 s after `exp`. Streams end at `exp`, so a browser would reconnect for a minute to streams that end at once.
- `exp` in milliseconds is a frequent mistake, and gives a token that never expires. It is refused.

A missing column reads as NULL. With the claim `null`, the windows of an earlier definition without that column would have matched entirely, and so would rows whose key failed. Both are excluded.

`"keys": {}` allows every row. Refusing it would protect an application whose seller id is `undefined`, but a public ranking would then need a dummy column. The documents state it.
