//! What a stranger can send to the UDP port, and what a peer can send on a link.

#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use transport::{Credentials, Endpoint, Inbound, Peer, Role};

type Inputs<'a> = Vec<(u8, u16, &'a [u8])>;

libfuzzer_sys::fuzz_target!(|case: (u8, Inputs)| {
    // An endpoint is slow to make, so few cases have one.
    if case.0 == 0 { feed_endpoint(case.1) } else { feed_stream(case.1) }
});

fn feed_endpoint(inputs: Inputs) {
    let address = SocketAddr::from(([10, 0, 0, 1], 7000));
    let mut endpoint = Endpoint::new(Credentials::throwaway(), [0; 32]);
    endpoint.open(Duration::ZERO, 0, Peer { name: "a".into(), role: Role::Acceptor });
    endpoint.open(Duration::ZERO, 1, Peer { name: "b".into(), role: Role::Dialler(address) });
    for (index, (kind, number, bytes)) in inputs.into_iter().enumerate() {
        let (now, link) = (Duration::from_millis(10 * index as u64), (number % 2).into());
        match kind % 3 {
            0 => endpoint.handle_datagrams(now, address, None, bytes.into(), number.into()),
            1 => _ = endpoint.handle_frame(now, link, Bytes::copy_from_slice(bytes)),
            _ => endpoint.send(now, link, "message".into()),
        }
        endpoint.advance(now);
    }
}

fn feed_stream(inputs: Inputs) {
    let mut inbound = Inbound::default();
    for (kind, number, bytes) in inputs {
        let _ = match (kind % 4, bytes) {
            (0, _) => inbound.handle_stream(number.into(), bytes),
            // Enough empty records to move the buffer on.
            (1, _) => inbound.handle_stream(u64::from(number) << 8, &vec![0; bytes.len() << 12]),
            (2, &[a, b, c, d, e, f]) => inbound.handle_datagram(parity(number, [a, b, c, d, e, f])),
            _ => inbound.handle_datagram(Bytes::copy_from_slice(bytes)),
        };
        while let Ok(Some(_)) = inbound.poll_record() {}
    }
}

/// A datagram of parity that is well formed, which chance alone would seldom give.
fn parity(offset: u16, numbers: [u8; 6]) -> Bytes {
    let [high, low, columns, rows, first_block, blocks] = numbers.map(usize::from);
    let field = |key: u8, value: usize| {
        let mut bytes = vec![key];
        prost::encode_length_delimiter(value, &mut bytes).expect("a vector grows");
        bytes
    };
    let shape = [field(0x08, high << 8 | low), field(0x10, columns), field(0x18, rows)].concat();
    let head =
        [field(0x08, offset.into()), field(0x12, shape.len()), shape, field(0x18, first_block)];
    [head.concat(), field(0x22, 64 * blocks), vec![0; 64 * blocks]].concat().into()
}
