-- Tells rspamd's own Lua code from the site's.
--
-- luacheck: read globals rspamd_config rspamd_paths package.searchpath
-- luacheck: globals dofile loadfile

local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'

local MAX_DIRECTORY_DEPTH = 6
local OWN_SOURCE_PREFIX = debug.getinfo(1, 'S').source:match('^(.*)/sources%.lua$')
local STOCK_DIRECTORIES = { rspamd_paths.LUALIBDIR, rspamd_paths.PLUGINSDIR, rspamd_paths.RULESDIR }

-- The stock code whose effect on a rescan depends on the score.
local SCORE_DEPENDENT_PATTERNS = { '/force_actions%.lua$', '/lua_scanners/', '/lua_selectors/' }

local is_loaded_by_path = {}

local function record_path(load_file)
  return function(path, ...)
    is_loaded_by_path[path or ''] = true
    return load_file(path, ...)
  end
end

dofile, loadfile = record_path(dofile), record_path(loadfile)

local function has_prefix(text, prefix)
  return text:sub(1, #prefix) == prefix
end

local function is_stock_file(path)
  for _, directory in ipairs(STOCK_DIRECTORIES) do
    if has_prefix(path, directory .. '/') then
      return true
    end
  end
  return false
end

-- `path` is a file, a directory, or a list of them.
local function add_files(is_listed_by_path, path)
  if type(path) == 'table' then
    for _, element in pairs(path) do
      add_files(is_listed_by_path, element)
    end
  elseif type(path) == 'string' and path:find('%.lua$') then
    is_listed_by_path[path] = true
  elseif type(path) == 'string' then
    for depth = 0, MAX_DIRECTORY_DEPTH do
      add_files(is_listed_by_path, rspamd_util.glob(path .. string.rep('/*', depth) .. '/*.lua'))
    end
  end
end

-- Returns the set of the Lua files that can hold a rule. Call it once rspamd has loaded every module.
local function collect_rule_files()
  local is_listed_by_path = {}
  local settings = rspamd_config:get_ucl()
  add_files(is_listed_by_path, { rspamd_paths.LOCAL_CONFDIR, rspamd_paths.RULESDIR, settings.lua, settings.modules })
  for path in pairs(is_loaded_by_path) do
    is_listed_by_path[path] = true
  end
  for _, name in ipairs(configuration.check_names) do
    local callback = rspamd_config:get_symbol_callback(name)
    add_files(is_listed_by_path, type(callback) == 'function' and debug.getinfo(callback, 'S').source:match('^@(.*)'))
  end
  -- Each kind of worker loads other stock libraries.
  for name in pairs(package.loaded) do
    local path = package.searchpath and package.searchpath(name, package.path)
    add_files(is_listed_by_path, path and not is_stock_file(path) and path)
  end
  return is_listed_by_path
end

local has_header_rule = false

configuration.add_on_load(function()
  for path in pairs(collect_rule_files()) do
    local file = not is_stock_file(path) and not has_prefix('@' .. path, OWN_SOURCE_PREFIX) and io.open(path, 'rb')
    if file then
      local text = file:read('*a') or ''
      has_header_rule = has_header_rule or text:find('milter_reply') ~= nil or text:find('modify_header') ~= nil
      file:close()
    end
  end
end)

-- Returns whether the site's code can change header fields, which is the only effect that a final result can have.
local function may_change_header()
  return has_header_rule
end

local function ignores_score(source)
  for _, pattern in ipairs(SCORE_DEPENDENT_PATTERNS) do
    if source:find(pattern) then
      return false
    end
  end
  return is_stock_file(source:sub(2))
end

-- Returns whether the running check may act on the score that it reads. A tail call can have removed its only frame.
local function may_act_on_score()
  local has_stock_frame = false
  for level = 1, math.huge do
    local frame = debug.getinfo(level, 'S')
    if not frame then
      return not has_stock_frame
    elseif frame.what ~= 'C' and not has_prefix(frame.source, OWN_SOURCE_PREFIX) then
      if not ignores_score(frame.source) then
        return true
      end
      has_stock_frame = true
    end
  end
end

return {
  collect_rule_files = collect_rule_files,
  may_act_on_score = may_act_on_score,
  may_change_header = may_change_header,
}
