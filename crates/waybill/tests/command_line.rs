//! What every subcommand owes to a script that calls it.

use std::io;
use std::process::Command;

use crate::common::WAYBILL;

#[test]
fn a_closed_pipe_changes_neither_the_work_nor_the_exit_code() {
    let folder = tempfile::tempdir().unwrap();
    let exit_code = |words: &str| {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_waybill"));
        command.args(words.split(' ')).current_dir(&folder);
        command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().code()
    };
    assert_eq!(exit_code("init --dir . --data data --region a=127.0.0.1"), Some(0));
    assert_eq!(exit_code("form --config cluster.toml --name a-0"), Some(0));
    assert!(folder.path().join("data/a-0").exists());
    assert_eq!(exit_code("form --config cluster.toml --name nobody"), Some(1));
}

#[test]
fn bash_completes_subcommands_and_options() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(waybill sta); COMP_CWORD=1; _waybill waybill sta waybill; echo "${COMPREPLY[@]}"
        COMP_WORDS=(waybill status --can); COMP_CWORD=2; _waybill waybill --can status
        echo "${COMPREPLY[@]}""#;
    let output = Command::new("bash").args(["-c", script, env!("CARGO_BIN_EXE_waybill")]).output();
    assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap(), "status\n--can-stop\n");
}

/// Runs the program in a folder whose `file` has these bytes, which are its input too. Returns its two outputs.
fn run_on(bytes: &[u8], words: &str) -> [String; 2] {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("file");
    std::fs::write(&path, bytes).unwrap();
    let mut command = Command::new(WAYBILL);
    command.args(words.split(' ')).current_dir(&folder).stdin(std::fs::File::open(path).unwrap());
    let output = command.output().unwrap();
    [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_password() {
    let [hash, error] = run_on("\u{feff}fourteen bytes\r\n".as_bytes(), "hash-password");
    assert!(hash.is_empty() && error.contains("15"), "{hash}{error}");
}

#[test]
fn a_file_in_another_encoding_is_refused_with_its_line() {
    let [_, error] = run_on(b"cluster = 'c'\n# Z\xfcrich\n", "status --config file");
    assert!(error.contains("line 2") && error.contains("save the file as UTF-8"), "{error}");
}

#[test]
fn a_list_of_cache_patterns_gets_a_warning() {
    let [_, warning] = run_on(b"", "init --dir site --region eu=127.0.0.1 --cache-keys a:*,b:*");
    assert!(warning.contains("repeat --cache-keys"), "{warning}");
}
