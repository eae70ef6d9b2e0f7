use arbtest::arbitrary::{Result as Drawn, Unstructured};
use arbtest::arbtest;
use bytes::BytesMut;
use waybill_resp::{Args, Limits, Parser, Protocol, Reply, Words, encode_command, parse_integer};

const LIMITS: Limits = Limits { max_args: 8, max_bulk_bytes: 32, max_request_bytes: 100 };

/// Feeds `stream` in pieces of `step` bytes. Returns the requests, and the error that ended them.
fn feed(stream: &[u8], step: usize, limits: Limits) -> (Vec<Args>, Option<String>) {
    let (mut parser, mut input, mut requests) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in stream.chunks(step) {
        input.extend_from_slice(piece);
        loop {
            match parser.parse(&mut input, limits) {
                Ok(Some(args)) => requests.push(args),
                Ok(None) => break,
                Err(error) => return (requests, Some(error.to_string())),
            }
        }
        assert!(input.len() <= limits.max_request_bytes.saturating_add(32), "unbounded buffer");
    }
    (requests, None)
}

#[test]
fn inline_commands_follow_shell_quoting() {
    let stream = b"\r\n*0\r\n*-1\r\nset \"a b\\x41\\n\" 'it\\'s' \"\"\r\nPING\n";
    let (requests, error) = feed(stream, 1, LIMITS);
    assert_eq!(error, None);
    assert_eq!(requests[0].as_slice(), ["set", "a bA\n", "it's", ""]);
    assert_eq!(requests[1].as_slice(), ["PING"]);
}

#[test]
fn bad_requests_are_named() {
    for (stream, reason) in [
        ("*9\r\n", "invalid multibulk length"),
        ("*x\r\n", "invalid multibulk length"),
        ("*111111111111111111111111111", "invalid multibulk length"),
        ("*1\r\n*1\r\n", "expected '$', got '*'"),
        ("*1\r\n$536870913\r\n", "invalid bulk length"),
        ("*1\r\n$-1\r\n", "invalid bulk length"),
        ("*1\r\n$1\r\nabc", "bulk string is longer than its length"),
        ("get \"a\n", "unbalanced quotes in request"),
        ("get \"a\"b\n", "unbalanced quotes in request"),
        (&"a".repeat(101), "too big inline request"),
    ] {
        let expected = Some(format!("Protocol error: {reason}"));
        assert_eq!(feed(stream.as_bytes(), 3, LIMITS).1, expected, "{stream:?}");
    }
}

#[test]
fn a_request_that_is_too_large_is_refused_once_and_skipped() {
    let long_argument = format!("*3\r\n$1\r\na\r\n$33\r\n{}\r\n$1\r\nb\r\n", "\r\n*".repeat(11));
    let long_request = format!("*8\r\n{}", "$9\r\n123456789\r\n".repeat(8));
    for (request, limit) in [(long_argument, "limit of 32"), (long_request, "limit of 100 bytes")] {
        for step in [1, 3, 1000] {
            let (mut parser, mut input, mut seen) =
                (Parser::default(), BytesMut::new(), Vec::new());
            for piece in format!("{request}PING\r\n").as_bytes().chunks(step) {
                input.extend_from_slice(piece);
                seen.extend(std::iter::from_fn(|| parser.parse(&mut input, LIMITS).transpose()));
            }
            let [Err(error), Ok(next)] = &seen[..] else { panic!("{seen:?}") };
            assert!(error.to_string().ends_with(limit), "{error}");
            assert_eq!(next.as_slice(), ["PING"]);
        }
    }
}

#[test]
fn integers_are_strict() {
    for number in [0, -1, 10, i64::MIN, i64::MAX] {
        assert_eq!(parse_integer(number.to_string().as_bytes()), Some(number));
    }
    for text in ["", "-", "-0", "+1", "01", " 1", "1 ", "9223372036854775808"] {
        assert_eq!(parse_integer(text.as_bytes()), None, "{text:?}");
    }
}

#[test]
fn commands_survive_any_fragmentation() {
    arbtest(|u| {
        let mut commands: Vec<Vec<Vec<u8>>> = u.arbitrary()?;
        commands.retain(|command| !command.is_empty());
        let mut stream = Vec::new();
        commands.iter().for_each(|command| encode_command(command, &mut stream));
        let (requests, error) = feed(&stream, u.int_in_range(1..=40)?, Limits::default());
        assert_eq!(error, None);
        assert!(requests.iter().map(|args| args.as_slice()).eq(commands.iter().map(|c| &c[..])));
        Ok(())
    });
}

#[test]
fn garbage_reads_the_same_however_it_is_split() {
    const TOKENS: &str =
        "*|$|\r\n|\n|-|0|1|2|9223372036854775807|a| |\"|'|\\|x4|%|=|~|&|_|*1\r\n|$1\r\na\r\n";
    let tokens: Vec<&str> = TOKENS.split('|').collect();
    arbtest(|u| {
        let step = u.int_in_range(1..=9)?;
        let mut stream = Vec::new();
        while !u.is_empty() {
            stream.extend_from_slice(u.choose(&tokens)?.as_bytes());
        }
        assert_eq!(feed(&stream, step, LIMITS), feed(&stream, 1 << 20, LIMITS));
        let _ = Reply::decode(&stream);
        Ok(())
    });
}

fn draw_reply(u: &mut Unstructured, depth: usize) -> Drawn<Reply> {
    let count = if depth < 3 { u.int_in_range(0..=3)? } else { 0 };
    let items = |u: &mut Unstructured| {
        (0..count).map(|_| draw_reply(u, depth + 1)).collect::<Drawn<Vec<_>>>()
    };
    Ok(match u.int_in_range(0..=14)? {
        0 => Reply::OK,
        1 => Reply::error("ERR no"),
        2 => Reply::Integer(u.arbitrary()?),
        3 => Reply::bulk(u.arbitrary::<&[u8]>()?),
        4 => Reply::Nil,
        5 => Reply::NilArray,
        6 => Reply::Verbatim(u.arbitrary::<Vec<u8>>()?.into()),
        7 => Reply::Array(items(u)?),
        8 => Reply::Set(items(u)?),
        9 => Reply::Map(items(u)?.into_iter().zip(items(u)?).collect()),
        10 => Reply::Double(u.arbitrary::<f32>()?.to_string().into()),
        11 => Reply::Keyed(items(u)?.into_iter().zip(items(u)?).collect()),
        13 => Reply::BigNumber(u.arbitrary::<i128>()?.to_string().into()),
        12 => Reply::Boolean(u.arbitrary()?),
        _ => Reply::Pairs(items(u)?.into_iter().zip(items(u)?).collect()),
    })
}

#[test]
fn the_lossless_form_round_trips_and_no_prefix_decodes() {
    arbtest(|u| {
        let reply = draw_reply(u, 0)?;
        let mut out = Vec::new();
        reply.encode_lossless(&mut out);
        assert_eq!(Reply::decode(&out), Ok(Some((reply, out.len()))));
        assert_eq!(Reply::decode(&out[..u.choose_index(out.len())?]), Ok(None));
        Ok(())
    });
}

#[test]
fn an_error_cannot_forge_a_second_reply() {
    let mut out = Vec::new();
    Reply::error("ERR a\r\n+OK").encode(Protocol::Resp2, &mut out);
    assert_eq!(out, b"-ERR a  +OK\r\n");
}

#[test]
fn deep_nesting_is_an_error() {
    assert!(Reply::decode("*1\r\n".repeat(100_000).as_bytes()).is_err());
}

#[test]
fn a_look_at_a_request_finds_what_the_parser_does() {
    arbtest(|draw| {
        let mut stream = Vec::new();
        encode_command(&draw.arbitrary::<[Vec<u8>; 3]>()?, &mut stream);
        let at = draw.choose_index(stream.len())?;
        match draw.choose_index(3)? {
            0 => stream.truncate(at),
            1 => stream[at.max(1)] = *draw.choose(b"0129$*-\r\n")?,
            _ => {}
        }
        let seen = Words::at(&stream, 0).and_then(|mut words| {
            let args = Args::from_iter(words.by_ref().map(|it| stream[it].to_vec().into()));
            words.end().map(|_| args)
        });
        if !seen.as_ref().is_some_and(Args::is_empty) {
            let parsed = Parser::default().parse(&mut stream[..].into(), Limits::default());
            assert_eq!(seen, parsed.ok().flatten());
        }
        Ok(())
    });
}
