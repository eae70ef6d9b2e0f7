# One client must not crowd out the others

**Decision.** When a shared resource is full, the node takes it from an old holder or shares it by lot. It does not
turn the newcomer away. An independent review found three places where "first come, first served" let a stranger or a
read-only user deny service to everyone.

## The HTTP port

It served 64 connections, and accepted no more until one ended. With 200 idle sockets, `/ready` timed out and the
balancer dropped the region. A higher limit or a shorter timeout only changes the number of sockets that it takes. Now the port
always accepts, and closes an old connection to make room, a silent one first. The newest half are spared, since their
requests may be on the way.

## Passwords

An address could have eight guesses waiting, and further attempts were refused. Behind a balancer that is everyone's address.
Nothing tells a right password from a guess before it is hashed, so any cap refuses some right ones.

A plain queue refuses nobody, but a client that times out and reconnects goes to the back for ever. So each hash goes by lot to an
address and then to one of its connections. Once a password has been verified it needs no hash, so only its first login can wait.

| Guessers at the same address, each reconnecting after every guess | First login, three runs |
|---|---|
| 20 | 0.79, 0.15, 0.15 s |
| 200 | 6.29, 2.41, 0.79 s |

None was refused. These are from the dev profile, on a busy machine. The wait still grows with the guessers' connections.
A fast hash would end it, but would make a stolen cluster file easy to crack.

## Unfinished commands

Each connection could hold a whole request, so 40 read-only connections took a node from 52 MiB to 2.5 GiB. Now all connections
share 256 MiB, open transactions and watched keys included. With 40 connections that each left 60 MiB unfinished, a node went from 16 MiB to a
peak of 318.

To stop reading when the total is reached would let hoarders block every large command. To close the largest holder would let
many small hoarders do the same. So the connection that has gone longest without finishing anything is closed.
