# A founder's own host name disabled the address guard

**Found by** the ledger tester, a model: `ledger-review/own-host-name-disables-address-guard`. A founder whose `/etc/hosts` mapped its name to 127.0.1.1 sent requests to a loopback URL that a member attested.

**Cause.** The file from `init` has one host. Its local address made the archive private, and that permitted every address.

**Fix.** Host names open only private networks, and their own loopback alias. Other loopback and link-local addresses need an archive file with mostly IP addresses or `localhost`.

| Rejected, by reading | Why |
|---|---|
| Ignore the own name | A client on the founder of a mesh in one network would reach no mirror |
| Refuse the alias too | It would break a trial on one Debian machine under its host name. A service that listens on 127.0.0.1 does not get those connections |
| Record the choice at `init` | `init` has the same resolver, and existing files lack the field |

**Test.** `TestHostNameWithAPrivateAddressKeepsTheLocalMachineGuarded` failed in 7 of its 12 cases without the fix.

**Cost.** A mesh on one machine, under a custom name for 127.0.0.1, must list every server in its archive files.

**Open.** A client behind split DNS sees the same as a client of a mesh in one network, which must keep working: `TestKnownIssueSplitDNSExposesAClientsPrivateNetwork`.
