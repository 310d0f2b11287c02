-- Identifies what decides which symbols an email gets, apart from DNS, statistics and public maps.
--
-- luacheck: read globals rspamd_config rspamd_paths rspamd_version

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_util = require 'rspamd_util'
local configuration = require 'mailrewind.configuration'
local sources = require 'mailrewind.sources'

local DIGEST_BYTES = 8
local POLL_INTERVAL_SECONDS = 1
local MTIME_RESOLUTION_SECONDS = 2
local MAP_NAME_LENGTH = 40

-- A worker checks a map at least every two poll intervals, or every 6 s if that is longer.
local DEFAULT_WATCH_INTERVAL_SECONDS = 300
local MAP_LOAD_MARGIN_SECONDS = 10

-- These keys in a map's definition override `map_watch_interval`.
local MAP_INTERVAL_KEYS = { 'poll', 'poll_time', 'timeout', 'watch_interval' }

-- The maps of the stock configuration change daily, so with them nearly no email could be rescored.
local PUBLIC_MAP_DOMAINS = { 'openphish.com', 'phishtank.com', 'rspamd.com' }

local function create_set(values)
  local set = {}
  for _, value in ipairs(values) do
    set[value] = true
  end
  return set
end

-- A rescore repeats what these sections and keys configure, or they do not affect a scan.
local IGNORED_SECTIONS = create_set({ 'actions', 'composite', 'composites', 'logging', 'milter_headers', 'worker' })
local IGNORED_KEYS = create_set({ 'description', 'score', 'weight' })

-- These sections assign weights. Only the listed keys in them change a symbol's multiplier.
local SCORE_SECTIONS = create_set({ 'group', 'groups', 'metric', 'symbol', 'symbols' })
local MULTIPLIER_KEYS = create_set({ 'any_shot', 'disabled', 'enabled', 'ignore', 'nshots', 'one_param', 'one_shot' })

local function append_settings(lines, path, key, value, is_score_section)
  if type(value) == 'table' then
    for child_key, child in pairs(value) do
      if type(child_key) == 'string' then
        append_settings(lines, path .. '/' .. child_key, child_key, child, is_score_section)
      else
        append_settings(lines, is_score_section and path or path .. '/' .. child_key, key, child, is_score_section)
      end
    end
  elseif not IGNORED_KEYS[key] and (not is_score_section or MULTIPLIER_KEYS[key]) then
    lines[#lines + 1] = path .. '=' .. tostring(value)
  end
end

local function hash_lines(lines)
  table.sort(lines)
  return rspamd_hash.create(table.concat(lines, '\n')):bin()
end

local files_by_path = {}

-- Returns the empty string for a missing file, and if `select_bytes`, which gets the file's content, returns nil.
local function hash_file(path, select_bytes)
  local _, status = rspamd_util.stat(path)
  -- A second write can leave the mtime unchanged, so a recent file is read again later.
  local is_recent = status and rspamd_util.get_time() - status.mtime < MTIME_RESOLUTION_SECONDS
  local version = status and status.mtime .. ' ' .. status.size .. ' ' .. tostring(is_recent) or ''
  if not files_by_path[path] or files_by_path[path].version ~= version then
    local file = io.open(path, 'rb')
    local bytes = file and (select_bytes or tostring)(file:read('*a') or '')
    files_by_path[path] = { version = version, hash = bytes and rspamd_hash.create(bytes):hex() or '' }
    if file then
      file:close()
    end
  end
  return files_by_path[path].hash
end

-- Returns a value that no other scan has, so that a rescore scans the email.
local function create_unique_hash()
  return rspamd_util.random_hex(2 * DIGEST_BYTES)
end

-- rspamd does not list the maps that it queries in Redis, in a CDB file or over HTTP for each email.
local function is_external_map_setting(line)
  return line:find('/map[/%d]*=redis[+%a]*://') or line:find('=cdb://') or line:find('/type=cdb$')
      or line:find('/external=true$')
end

-- Returns nil if the rules use a map whose content is unknown.
local function hash_loaded_rules()
  local lines = { rspamd_version('main') }
  for path in pairs(sources.collect_rule_files()) do
    lines[#lines + 1] = hash_file(path)
  end
  for _, name in ipairs(configuration.check_names) do
    lines[#lines + 1] = name
  end
  for name, section in pairs(rspamd_config:get_ucl()) do
    if not IGNORED_SECTIONS[name] then
      append_settings(lines, name, name, section, SCORE_SECTIONS[name])
    end
  end
  for _, line in ipairs(lines) do
    if is_external_map_setting(line) then
      return nil
    end
  end
  return hash_lines(lines)
end

-- Returns the longest poll interval of the maps that `section` defines, or 0. rspamd's map objects omit theirs.
local function find_max_poll_seconds(section)
  local max_seconds = 0
  if section.url or section.urls or section.upstreams then
    for _, key in ipairs(MAP_INTERVAL_KEYS) do
      -- A repeated key yields an array.
      for _, value in ipairs(type(section[key]) == 'table' and section[key] or { section[key] }) do
        max_seconds = math.max(max_seconds, tonumber(value) or 0)
      end
    end
  end
  for _, child in pairs(section) do
    if type(child) == 'table' then
      max_seconds = math.max(max_seconds, find_max_poll_seconds(child))
    end
  end
  return max_seconds
end

local max_map_load_seconds, map_cache_directory
local map_files_by_path = {}

-- rspamd 3.4 does not report that a worker has loaded a changed file, so the result is unique until it must have.
local function hash_map_file(path, select_bytes)
  local hash, now = hash_file(path, select_bytes), rspamd_util.get_time()
  local previous = map_files_by_path[path]
  if not previous or previous.hash ~= hash then
    map_files_by_path[path] = { hash = hash, load_deadline = previous and now + max_map_load_seconds or 0 }
  end
  return now < map_files_by_path[path].load_deadline and create_unique_hash() or hash
end

-- rspamd's copy of a downloaded map begins with a magic string and the little-endian offset of the map's bytes.
local function remove_cache_header(content)
  local low_byte, high_byte = content:match('^rmcd2000(.)(.)%z%z%z%z%z%z')
  return low_byte and content:sub(low_byte:byte() + 256 * high_byte:byte() + 1)
end

-- Without a readable copy the result is random, so that every email is scanned.
local function hash_downloaded_map(uri)
  local name = rspamd_hash.create(uri):hex():sub(1, MAP_NAME_LENGTH)
  local hash = hash_map_file(map_cache_directory .. '/' .. name .. '.map', remove_cache_header)
  return hash ~= '' and hash or create_unique_hash()
end

local function is_public_map(uri)
  for _, domain in ipairs(PUBLIC_MAP_DOMAINS) do
    if ('.' .. (uri:match('https?://([^/:]*)') or '')):sub(-#domain - 1) == '.' .. domain then
      return true
    end
  end
  return false
end

-- rspamd loads a changed file later, and its own digest omits a map's values and some kinds of map.
local function describe_map(map)
  local parts, has_public_source = {}, false
  for _, uri in ipairs({ map:get_uri() }) do
    local path = uri:match('file://(/.*)') or uri:match('^/.*')
    if path then
      parts[#parts + 1] = path .. '=' .. hash_map_file(path)
    elseif is_public_map(uri) then
      has_public_source = true
    elseif uri:find('https?://') then
      parts[#parts + 1] = hash_downloaded_map(uri)
    end
  end
  return table.concat(parts, ' ') .. (has_public_source and '' or ' ' .. map:get_data_digest())
end

local loaded_rules_hash

local function compute_digest()
  local lines = { loaded_rules_hash or create_unique_hash() }
  for _, map in ipairs(rspamd_config:get_maps()) do
    lines[#lines + 1] = describe_map(map)
  end
  return hash_lines(lines):sub(1, DIGEST_BYTES)
end

configuration.add_on_load(function(event_base, worker)
  local options = rspamd_config:get_all_opt('options') or {}
  local watch_interval_seconds = tonumber(options.map_watch_interval) or DEFAULT_WATCH_INTERVAL_SECONDS
  local max_poll_seconds = math.max(watch_interval_seconds, find_max_poll_seconds(rspamd_config:get_ucl()))
  max_map_load_seconds = 2 * max_poll_seconds + MAP_LOAD_MARGIN_SECONDS
  map_cache_directory = options.maps_cache_dir or rspamd_paths.DBDIR
  loaded_rules_hash = hash_loaded_rules()
  if worker and worker:is_scanner() then
    compute_digest()
    -- A map can change, be loaded and change back between two scans.
    rspamd_config:add_periodic(event_base, POLL_INTERVAL_SECONDS, function()
      compute_digest()
      return true
    end)
  end
end)

return { compute_digest = compute_digest }
