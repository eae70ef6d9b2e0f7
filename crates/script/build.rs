//! Builds Lua 5.1.5, from the source in the crate `lua-src` and the changes in `lua/`.

use std::path::{Path, PathBuf};
use std::{env, fs};

use level::Level;

/// The libraries that reach outside a script are not even compiled.
const LEFT_OUT: [&str; 5] = ["ldblib.c", "linit.c", "liolib.c", "loadlib.c", "loslib.c"];

fn main() {
    println!("cargo::rerun-if-changed=lua");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    let patched = out.join("patched");
    fs::create_dir_all(&patched).unwrap();
    let mut build = cc::Build::new();
    let mut files = [find_stock_source(&out), "lua".into()].map(files_in).concat();
    files.sort();
    for file in files {
        let name = file.file_name().unwrap().to_str().unwrap();
        fs::write(patched.join(name), fs::read(&file).unwrap()).unwrap();
        if name.ends_with(".c") && !LEFT_OUT.contains(&name) {
            build.file(patched.join(name));
        }
    }
    apply_patch(&patched);
    for (name, price) in prices_in_c() {
        build.define(&format!("WB_{}", name.to_uppercase()), price.as_str());
    }
    build
        .define("LUA_USE_POSIX", None)
        // Some processors could fuse the steps of `%`, and would round differently.
        .flag("-ffp-contract=off")
        .flag("-fwrapv")
        .opt_level(2)
        .warnings(false)
        // `mlua-sys` calls into it too, and comes after it on the linker's command line.
        .link_lib_modifier("+whole-archive")
        .compile("waybill-lua");
}

/// Each price as an expression, which asks for the call's level only if the levels differ.
fn prices_in_c() -> Vec<(&'static str, String)> {
    let mut prices = Level::FIRST.lua_prices().entries();
    for level in Level::FIRST.0..=Level::OF_THIS_BUILD.0 {
        for ((_, earlier), (_, later)) in prices.iter_mut().zip(Level(level).lua_prices().entries())
        {
            if *earlier != later {
                *earlier = format!("(wb_meter.level >= {level} ? {later} : {earlier})");
            }
        }
    }
    prices
}

/// `lua-src` builds its source but does not say where that is. So this has it built once, quickly,
/// and reads the compiler's list of the files that went into one object.
fn find_stock_source(out: &Path) -> PathBuf {
    let flags = env::var("CFLAGS").unwrap_or_default();
    #[allow(unsafe_code)]
    // SAFETY: this program has no other thread yet.
    unsafe {
        env::set_var("CFLAGS", flags + " -MMD")
    };
    let stock =
        lua_src::Build::new().out_dir(out.join("stock")).opt_level("0").build(lua_src::Lua51);
    let list =
        files_in(stock.lib_dir()).into_iter().find(|it| it.to_string_lossy().ends_with("lapi.d"));
    let list = fs::read_to_string(list.expect("the C compiler supports -MMD")).unwrap();
    let list = list.replace("\\ ", "\0");
    let source = list.split_whitespace().find(|it| it.ends_with("/lapi.c")).expect("it is listed");
    Path::new(&source.replace('\0', " ")).parent().unwrap().into()
}

fn files_in(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn apply_patch(folder: &Path) {
    let whole = fs::read_to_string("lua/waybill.patch").unwrap();
    let is_comment = |line: &&str| line.starts_with('#') || *line == "\n";
    let changes: String = whole.split_inclusive('\n').filter(|it| !is_comment(it)).collect();
    for part in format!("\n{changes}").split("\n--- ").skip(1) {
        let part = format!("--- {}\n", part.trim_end_matches('\n'));
        let patch = diffy::Patch::from_str(&part).expect("it is a unified diff");
        let file = folder.join(patch.original().expect("it names its file"));
        let changed = diffy::apply(&fs::read_to_string(&file).unwrap(), &patch);
        fs::write(&file, changed.unwrap_or_else(|error| panic!("{file:?}: {error}"))).unwrap();
    }
}
