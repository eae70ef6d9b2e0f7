//! The gateway's modules are layers: none may import another that imports it, even indirectly.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

#[test]
fn no_modules_import_each_other() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    assert_no_cycle(&src, "crate::");
}

/// Checks the modules in `folder`, whose path is `prefix`, and those within them.
fn assert_no_cycle(folder: &Path, prefix: &str) {
    let mut imports = BTreeMap::new();
    for path in entries(folder) {
        let module = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let mut names = names_after(prefix, &code_of(&path));
        if path.is_dir() {
            assert_no_cycle(&path, &format!("{prefix}{module}::"));
        } else {
            names.extend(names_after("super::", &code_of(&path)));
        }
        imports.insert(module, names);
    }
    // Remove the modules that import none of the others. Only a cycle can keep any from going.
    while !imports.is_empty() {
        let left: BTreeSet<String> = imports.keys().cloned().collect();
        imports.retain(|module, names| names.iter().any(|it| it != module && left.contains(it)));
        assert!(imports.len() < left.len(), "{} has an import cycle in {left:?}", folder.display());
    }
}

/// Finds `a` in `prefix::a::b`, and both names in `prefix::{a, b}`.
fn names_after(prefix: &str, code: &str) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for path in code.split(prefix).skip(1) {
        let first_segment = match path.strip_prefix('{') {
            Some(list) => list.split('}').next(),
            None => path.split(is_separator).next(),
        };
        names.extend(first_segment.unwrap().split(is_separator).map(String::from));
    }
    names
}

fn is_separator(character: char) -> bool {
    !character.is_alphanumeric() && character != '_'
}

/// The text of a file, or of all files in a folder, without its comment lines.
fn code_of(path: &Path) -> String {
    if path.is_dir() {
        return entries(path).iter().map(|entry| code_of(entry)).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}
